/* Preloaded into a node, kills it as it is about to write the text of data/do-not-sign. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

static const char REASON[] = "its key signed a vote";

ssize_t write(int file, const void *bytes, size_t length) {
    if (file > STDERR_FILENO && length >= strlen(REASON) && !memcmp(bytes, REASON, strlen(REASON))) raise(SIGKILL);
    return ((ssize_t(*)(int, const void *, size_t))dlsym(RTLD_NEXT, "write"))(file, bytes, length);
}
