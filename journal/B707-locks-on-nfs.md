# B707. No payment could be made from NFS

**How it showed.** By flock(2), NFS refuses an exclusive lock on a file that is open only for reading. Every lock was opened so. It was read, and not seen on a real server.

**Cause.** Reading was tried first.

**Fix.** Writing is tried first. A key file that cannot be written is not locked there, and the journal's locks still hold.

**Test.** `b707_…`, in the command line's `journals`. It fails with the program of bf61214a. It imitates that one rule of NFS.

**Found by** a model that compared the code with Linux's manual.
