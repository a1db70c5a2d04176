// The network between the validators, in a process of its own so that a busy client cannot delay it.
// Usage: relay CONTROL SUBNET N. Node i listens on SUBNET.(i+1):17400. The first N are the validators, and what is sent
// to port 17401 of one of them goes to every node that holds its key. The file CONTROL holds a `Control`.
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

enum { SIZES = 2048, MOST_NODES = 64, MOST_PACKETS = 1 << 18 };
typedef struct { int32_t least_ms, most_ms, lost_of_1000, repeated_of_1000, has_sieve; } Link;
typedef struct {
    int32_t worst_lateness_ms;
    // For each node, one more than the number of the validator whose key it holds, or else 0.
    int32_t keys[MOST_NODES];
    // By sender, and then by receiver.
    Link links[MOST_NODES][MOST_NODES];
    // For each size of datagram, whether links with a sieve drop those.
    char sieve[SIZES];
} Control;
typedef struct { int64_t due; int from, to, size; char data[]; } Packet;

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

static void carry(Link link, int from, int to, unsigned char *data, int size) {
    for (int copies = 1 + (rand() % 1000 < link.repeated_of_1000); copies-- && held < MOST_PACKETS;) {
        int spread = link.most_ms > link.least_ms ? rand() % (link.most_ms - link.least_ms + 1) : 0;
        Packet *packet = malloc(sizeof *packet + size);
        *packet = (Packet){now_ns() + (link.least_ms + spread) * 1000000LL, from, to, size};
        memcpy(packet->data, data, size);
        push(packet);
    }
}

int main(int count, char **arguments) {
    int n = count == 4 ? atoi(arguments[3]) : 0, room = 8 << 20;
    if (n < 1 || n > MOST_NODES) return 2;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    volatile Control *control =
        mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
    if (control == MAP_FAILED) return perror("control"), 1;
    struct pollfd sockets[MOST_NODES];
    struct sockaddr_in nodes[MOST_NODES];
    for (int i = 0; i < MOST_NODES; i++) {
        char host[32];
        snprintf(host, sizeof host, "%s.%d", arguments[2], i + 1);
        nodes[i] = (struct sockaddr_in){AF_INET, htons(17401), {inet_addr(host)}};
        if (i < n) {
            sockets[i] = (struct pollfd){socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), POLLIN};
            setsockopt(sockets[i].fd, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
            if (bind(sockets[i].fd, (void *)&nodes[i], sizeof nodes[i])) return perror("bind"), 1;
        }
        nodes[i].sin_port = htons(17400);
    }
    for (;;) {
        int64_t wait = held ? heap[0]->due - now_ns() : 100000000;
        wait = wait < 0 ? 0 : wait > 100000000 ? 100000000 : wait;
        ppoll(sockets, n, &(struct timespec){0, wait}, 0);
        for (int key = 0; key < n; key++) {
            unsigned char data[SIZES - 1];
            for (int size, turn = 0; sockets[key].revents && turn < 64; turn++) {
                struct sockaddr_in source;
                size = recvfrom(sockets[key].fd, data, sizeof data, 0, (void *)&source, &(socklen_t){sizeof source});
                if (size < 0) break;
                unsigned from = ntohl(source.sin_addr.s_addr) - ntohl(nodes[0].sin_addr.s_addr);
                if (from >= MOST_NODES || !control->keys[from]) continue;
                for (int to = 0; to < MOST_NODES; to++) {
                    if (control->keys[to] != key + 1) continue;
                    Link link = control->links[from][to];
                    if (rand() % 1000 < link.lost_of_1000 || (link.has_sieve && control->sieve[size])) continue;
                    carry(link, control->keys[from] - 1, to, data, size);
                }
            }
        }
        for (int64_t now = now_ns(); held && heap[0]->due <= now;) {
            Packet *packet = pop();
            int late = (now - packet->due) / 1000000;
            if (late > control->worst_lateness_ms) control->worst_lateness_ms = late;
            sendto(sockets[packet->from].fd, packet->data, packet->size, 0, (void *)&nodes[packet->to], sizeof *nodes);
            free(packet);
        }
    }
}
