// Loaded into a node, it makes each sync take as many milliseconds longer as the file SYNC_DELAY_FILE says.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int32_t *delay_ms;

__attribute__((constructor)) static void map(void) {
    delay_ms = mmap(0, 4, PROT_READ, MAP_SHARED, open(getenv("SYNC_DELAY_FILE"), O_RDONLY | O_CLOEXEC), 0);
}

static int slowly(long call, int file) {
    if (delay_ms != MAP_FAILED && *delay_ms) usleep(*delay_ms * 1000);
    return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
