/* Preloaded into a node, stands in for the name servers. Every name under .test is 127.0.0.1. Once the file that
   SILENT_FILE names exists, the servers of silent.test do not answer: the call then fails after 10 s, as glibc's
   does with its defaults (5 s, two attempts, one server). No packet is sent. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

typedef int look_up(const char *, const char *, const struct addrinfo *, struct addrinfo **);

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    if (name && !strcmp(name, "silent.test") && !access(getenv("SILENT_FILE"), F_OK)) {
        sleep(10);
        return EAI_AGAIN;
    }
    look_up *real = (look_up *)dlsym(RTLD_NEXT, "getaddrinfo");
    return real(name && strstr(name, ".test") ? "127.0.0.1" : name, service, hints, found);
}
