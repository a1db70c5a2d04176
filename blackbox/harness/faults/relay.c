// The network between the validators, in a process of its own so that a busy client cannot delay it.
// Usage: relay CONTROL SUBNET N. Validator i listens on SUBNET.(i+1):17400, and its peers reach it at port 17401.
// CONTROL holds 32-bit numbers: the relay's own worst lateness in ms, and then a `Link` for each sender and receiver.
// Last comes a byte for each size of datagram, which is set if links with a sieve drop those.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>

typedef struct { int32_t least_ms, most_ms, lost_of_1000, repeated_of_1000, has_sieve; } Link;
typedef struct { int64_t due; int from, to, size; char data[]; } Packet;

enum { SIZES = 2048, MOST_NODES = 128, MOST_PACKETS = 1 << 18 };
static Packet *heap[MOST_PACKETS];
static int held;

static int64_t now_ns(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static void push(Packet *packet) {
    int at = held++;
    for (; at && heap[(at - 1) / 2]->due > packet->due; at = (at - 1) / 2) heap[at] = heap[(at - 1) / 2];
    heap[at] = packet;
}

static Packet *pop(void) {
    Packet *first = heap[0], *last = heap[--held];
    int at = 0;
    for (int child; (child = 2 * at + 1) < held; at = child) {
        child += child + 1 < held && heap[child + 1]->due < heap[child]->due;
        if (heap[child]->due >= last->due) break;
        heap[at] = heap[child];
    }
    heap[at] = last;
    return first;
}

int main(int count, char **arguments) {
    int n = count == 4 ? atoi(arguments[3]) : 0, room = 8 << 20;
    if (n < 1 || n > MOST_NODES) return 2;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    volatile int32_t *control =
        mmap(0, 4 + n * n * sizeof(Link) + SIZES, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
    if (control == MAP_FAILED) return perror("control"), 1;
    volatile Link *links = (volatile Link *)(control + 1);
    volatile char *sieve = (volatile char *)(links + n * n);
    struct pollfd sockets[MOST_NODES];
    struct sockaddr_in nodes[MOST_NODES];
    for (int i = 0; i < n; i++) {
        char host[32];
        snprintf(host, sizeof host, "%s.%d", arguments[2], i + 1);
        nodes[i] = (struct sockaddr_in){AF_INET, htons(17401), {inet_addr(host)}};
        sockets[i] = (struct pollfd){socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), POLLIN};
        setsockopt(sockets[i].fd, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
        if (bind(sockets[i].fd, (void *)&nodes[i], sizeof nodes[i])) return perror("bind"), 1;
        nodes[i].sin_port = htons(17400);
    }
    for (;;) {
        int64_t wait = held ? heap[0]->due - now_ns() : 100000000;
        wait = wait < 0 ? 0 : wait > 100000000 ? 100000000 : wait;
        ppoll(sockets, n, &(struct timespec){0, wait}, 0);
        for (int to = 0; to < n; to++) {
            unsigned char data[SIZES - 1];
            for (int size, turn = 0; sockets[to].revents && turn < 64; turn++) {
                if ((size = recv(sockets[to].fd, data, sizeof data, 0)) < 2) break;
                int from = data[0] | data[1] << 8;  // docs/peer-protocol.md: a datagram starts with its sender.
                if (from >= n) continue;
                Link link = links[from * n + to];
                if (rand() % 1000 < link.lost_of_1000 || (link.has_sieve && sieve[size])) continue;
                for (int copies = 1 + (rand() % 1000 < link.repeated_of_1000); copies-- && held < MOST_PACKETS;) {
                    int spread = link.most_ms > link.least_ms ? rand() % (link.most_ms - link.least_ms + 1) : 0;
                    Packet *packet = malloc(sizeof *packet + size);
                    *packet = (Packet){now_ns() + (link.least_ms + spread) * 1000000LL, from, to, size};
                    memcpy(packet->data, data, size);
                    push(packet);
                }
            }
        }
        for (int64_t now = now_ns(); held && heap[0]->due <= now;) {
            Packet *packet = pop();
            int late = (now - packet->due) / 1000000;
            if (late > control[0]) control[0] = late;
            sendto(sockets[packet->from].fd, packet->data, packet->size, 0, (void *)&nodes[packet->to], sizeof *nodes);
            free(packet);
        }
    }
}
