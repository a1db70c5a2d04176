/* Preloaded into a node, caps SO_SNDBUF as net.core.wmem_max = WMEM_MAX would. That setting is the whole machine's, so a
   test cannot change it in a namespace. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/socket.h>

typedef int set(int, int, int, const void *, socklen_t);

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    int most = atoi(getenv("WMEM_MAX"));
    if (level == SOL_SOCKET && name == SO_SNDBUF && *(const int *)value > most) value = &most;
    return ((set *)dlsym(RTLD_NEXT, "setsockopt"))(socket, level, name, value, length);
}
