# B602. An address was taken for a file's name

**How it showed.** In a folder with a file named for each customer, `--to tsl1...` read the deposit's id in that file as a key, and paid that key's wallet.

**Cause.** `Named::parse` asked whether the file exists before anything else.

**Fix.** What has an address's shape is an address, in every command, even if its checksum is wrong. A key file of such a name needs `./`.

**Test.** `b602_…`, in the command line's `ambiguous`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
