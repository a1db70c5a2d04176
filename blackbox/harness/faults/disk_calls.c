// Disk faults for one process, by LD_PRELOAD. Only calls on paths that hold FAULT_PATH are touched, and only
// once the file FAULT_ARMED exists, if that is set.
//
//   FAULT_DO=kill      SIGKILL before call number FAULT_AT
//   FAULT_DO=cut       the same, after shutting down the ext4 or XFS at FAULT_MOUNT with no flush
//   FAULT_DO=enospc    from that call on, writes and creations fail with ENOSPC; the first write is cut short
//   FAULT_DO=eio       that one call fails with EIO
//   FAULT_DO=unread    the same, but only calls that read, open or look at a file are counted
//   FAULT_DO=stall     each call takes FAULT_SECONDS longer, and succeeds; and any fdatasync takes 2 ms, as on a network disk
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static long calls;
static int full;

static int is(const char *action) { return getenv("FAULT_DO") && !strcmp(getenv("FAULT_DO"), action); }

static int is_watched(const char *path) {
  const char *armed = getenv("FAULT_ARMED"), *part = getenv("FAULT_PATH");
  return part && strstr(path, part) && !(armed && access(armed, F_OK));
}

static const char *path_of(int fd, char path[512]) {
  char link[40];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(link, path, 511);
  path[length < 0 ? 0 : length] = 0;
  return path;
}

static void say(const char *what, const char *path) {
  char line[700];
  syscall(SYS_write, 2, line, snprintf(line, sizeof line, "FAULT %s at %s %s\n", getenv("FAULT_DO"), what, path));
}

// Whether this call fails. It may not return at all.
static int fails(const char *what, const char *path, int needs_space) {
  if (!is_watched(path) || is("unread")) return 0;
  if (getenv("FAULT_OP") && !full && strcmp(getenv("FAULT_OP"), what)) return 0;
  if (is("stall")) return say(what, path), sleep(atoi(getenv("FAULT_SECONDS"))), 0;
  if (__sync_add_and_fetch(&calls, 1) == atol(getenv("FAULT_AT"))) {
    say(what, path);
    if (is("cut")) {
      unsigned no_log_flush = 2;
      ioctl(syscall(SYS_openat, AT_FDCWD, getenv("FAULT_MOUNT"), O_RDONLY), 0x8004587D, &no_log_flush);
    }
    if (is("cut") || is("kill")) kill(getpid(), SIGKILL), pause();
    if (is("eio")) return errno = EIO, 1;
    full = 1;
  }
  return full && needs_space ? (errno = ENOSPC, 1) : 0;
}

static int is_unread(const char *what, const char *path) {
  if (!is("unread") || !is_watched(path) || __sync_add_and_fetch(&calls, 1) != atol(getenv("FAULT_AT"))) return 0;
  return say(what, path), errno = EIO, 1;
}

ssize_t read(int fd, void *bytes, size_t length) {
  char path[512];
  return is("unread") && is_unread("read", path_of(fd, path)) ? -1 : syscall(SYS_read, fd, bytes, length);
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
  char path[512];
  return is("unread") && is_unread("pread", path_of(fd, path)) ? -1 : syscall(SYS_pread64, fd, bytes, length, offset);
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
  return is_unread("stat", path) ? -1 : syscall(SYS_statx, folder, path, flags, mask, found);
}

DIR *opendir(const char *path) {
  return is_unread("list", path) ? NULL : ((DIR * (*)(const char *)) dlsym(RTLD_NEXT, "opendir"))(path);
}

ssize_t write(int fd, const void *bytes, size_t length) {
  char path[512];
  if (fails("write", path_of(fd, path), 1)) {
    if (!(full == 1 && length > 1)) return -1;
    full = 2, length /= 2;
  }
  return syscall(SYS_write, fd, bytes, length);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
  char path[512];
  struct stat about;
  if (fails("pwrite", path_of(fd, path), !fstat(fd, &about) && offset + length > about.st_size)) {
    if (!(full == 1 && length > 1)) return -1;
    full = 2, length /= 2;
  }
  return syscall(SYS_pwrite64, fd, bytes, length, offset);
}

static int sync_by(long call, int fd) {
  char path[512];
  if (fails("sync", path_of(fd, path), 0)) return -1;
  return syscall(call, fd);
}

int fsync(int fd) { return sync_by(SYS_fsync, fd); }
int fdatasync(int fd) {
  if (is("stall")) usleep(2000);
  return sync_by(SYS_fdatasync, fd);
}

int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  if (!(flags & O_CREAT) && is_unread("open", path)) return -1;
  if (flags & O_CREAT && fails("create", path, access(path, F_OK) != 0)) return -1;
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int ftruncate64(int fd, off64_t length) {
  char path[512];
  return fails("truncate", path_of(fd, path), 0) ? -1 : syscall(SYS_ftruncate, fd, length);
}

int rename(const char *from, const char *to) {
  return fails("rename", to, 0) ? -1 : syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
}

int unlink(const char *path) { return fails("unlink", path, 0) ? -1 : syscall(SYS_unlinkat, AT_FDCWD, path, 0); }
