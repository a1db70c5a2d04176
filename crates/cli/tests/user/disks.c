// Disks that a test cannot mount, for LD_PRELOAD.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// As on NFS, by flock(2): an exclusive lock needs a file that is open for writing.
int flock(int fd, int operation) {
  if (operation & LOCK_EX && (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY) {
    errno = EBADF;
    return -1;
  }
  return syscall(SYS_flock, fd, operation);
}

// The folder that UNSYNCED names cannot be synced.
int fsync(int fd) {
  struct stat named, given;
  const char *path = getenv("UNSYNCED");
  if (path && !stat(path, &named) && !fstat(fd, &given) && named.st_ino == given.st_ino) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_fsync, fd);
}

// Each sync of data takes SYNC_MS longer, and none returns while there is a file that HUNG names.
int fdatasync(int fd) {
  const char *ms = getenv("SYNC_MS");
  while (getenv("HUNG") && !access(getenv("HUNG"), F_OK)) usleep(10000);
  if (ms) usleep(1000 * atoi(ms));
  return syscall(SYS_fdatasync, fd);
}
