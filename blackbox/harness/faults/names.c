/* Preloaded into a node, stands in for the name servers. The name WORD.ADDRESS.test has that address. Once the file that
   SILENT_FILE names exists, the servers of the word "silent" do not answer: the call then fails after 10 s, as glibc's
   does with its defaults (5 s, two attempts, one server). No packet is sent. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

typedef int look_up(const char *, const char *, const struct addrinfo *, struct addrinfo **);

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    if (name && !strncmp(name, "silent.", 7) && !access(getenv("SILENT_FILE"), F_OK)) {
        sleep(10);
        return EAI_AGAIN;
    }
    look_up *real = (look_up *)dlsym(RTLD_NEXT, "getaddrinfo");
    char address[20];
    if (name && strstr(name, ".test") && sscanf(name, "%*[a-z].%19[0-9.]", address) == 1) {
        address[strlen(address) - 1] = 0;
        name = address;
    }
    return real(name, service, hints, found);
}
