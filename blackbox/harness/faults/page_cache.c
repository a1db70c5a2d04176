// Loaded into a node, it logs each write and sync under `data`, so that page_cache.py can take back what never reached the disk.
// CACHE_LOG gets an `Entry` for each, and after a write's the bytes that it replaces. CACHE_CONTROL holds a `Control`.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

typedef struct { int64_t kind, inode, offset, length; } Entry;
// These apply to the store alone. With an error, its next sync of a file fails.
// A sync is slow only if its thread has written `least_bytes` since its last.
typedef struct { int32_t sync_ms, error, least_bytes; } Control;
enum { WRITTEN, SYNCED, FAILED };

static volatile Control *control;
static int log_file = -1;
static __thread int64_t unsynced_bytes;

__attribute__((constructor)) static void attach(void) {
    int file = open(getenv("CACHE_CONTROL"), O_RDWR | O_CLOEXEC);
    control = mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    log_file = open(getenv("CACHE_LOG"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
}

static int is_under(const char *folder, int file, struct stat *about) {
    char link[40], path[1024] = {0};
    if (log_file < 0 || fstat(file, about) || !S_ISREG(about->st_mode)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder);
}

static void note(Entry entry, void *bytes) {
    syscall(SYS_writev, log_file, (struct iovec[]){{&entry, sizeof entry}, {bytes, entry.length}}, 2);
}

static void before_write(int file, off64_t offset, size_t length) {
    struct stat about;
    if (!is_under("/data/", file, &about) || fcntl(file, F_GETFL) & O_DSYNC) return;
    unsynced_bytes += length;
    if (offset < 0) offset = fcntl(file, F_GETFL) & O_APPEND ? about.st_size : lseek(file, 0, SEEK_CUR);
    char link[40], *old = calloc(1, length + 1);
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int reader = open(link, O_RDONLY | O_CLOEXEC);
    if (pread(reader, old, length, offset) >= 0) note((Entry){WRITTEN, about.st_ino, offset, length}, old);
    close(reader);
    free(old);
}

ssize_t write(int file, const void *bytes, size_t length) {
    before_write(file, -1, length);
    return syscall(SYS_write, file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    before_write(file, offset, length);
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

static int sync_by(long call, int file) {
    struct stat about;
    int error = 0;
    if (is_under("/data/store/", file, &about)) {
        for (int waited = 0; waited < control->sync_ms && unsynced_bytes >= control->least_bytes; waited += 5)
            usleep(5000);
        error = __sync_lock_test_and_set(&control->error, 0);
    }
    if (is_under("/data/", file, &about)) note((Entry){error ? FAILED : SYNCED, about.st_ino, 0, 0}, 0);
    unsynced_bytes = 0;
    return error ? (errno = error, -1) : syscall(call, file);
}

int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }
