/* Preloaded into one process, this makes it see a machine whose clock is wrong. It shifts the time
 * of day and the stamps of captured frames. The kernel writes those, so the process gets a copy of
 * each ring, which a thread fills. $SKEW_FILE holds a `struct shared`. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/bpf.h>
#include <linux/if_packet.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SECOND = 1000000000, REST_US = 300, MOST_RINGS = 256 };

/* The harness may change the offset at any time. The count proves to it that stamps were shifted. */
static struct shared { _Atomic int64_t offset_ns, shifted_stamps; } *shared;
static struct ring { char *real, *copy; size_t bytes, block_bytes; } rings[MOST_RINGS];
static atomic_int ring_count;
static _Thread_local size_t requested_block_bytes;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

static void *real_mmap(void *at, size_t bytes, int protection, int flags, int fd, off_t offset) {
    return (void *)syscall(SYS_mmap, at, bytes, protection, flags, fd, offset);
}

__attribute__((constructor)) static void start(void) {
    int fd = open(getenv("SKEW_FILE"), O_RDWR);
    shared = real_mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (shared == MAP_FAILED) abort();
    close(fd);
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real_clock_gettime) return syscall(SYS_clock_gettime, clock, time);
    int result = real_clock_gettime(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) {
        int64_t ns = time->tv_sec * SECOND + time->tv_nsec + shared->offset_ns;
        *time = (struct timespec){ns / SECOND, ns % SECOND};
    }
    return result;
}

/* The eBPF program describes each frame in a slot, as crates/capture/src/live/hook/ring.rs has it.
 * It starts BEFORE_WRAP slots before the end. A written `mark` is never 0, nor that of the lap before. */
enum { BEFORE_WRAP = 256 };
struct slot { int64_t time; uint32_t wire_len; _Atomic uint32_t mark; };

_Noreturn static void *copy_slots(void *argument) {
    struct ring *ring = argument;
    size_t count = ring->bytes / sizeof(struct slot);
    for (size_t number = count - BEFORE_WRAP;; number++) {
        struct slot *from = (struct slot *)ring->real + number % count;
        struct slot *to = (struct slot *)ring->copy + number % count;
        while (from->mark == 0 || from->mark == to->mark) usleep(REST_US);
        to->time = from->time + shared->offset_ns;
        to->wire_len = from->wire_len;
        to->mark = from->mark;
        shared->shifted_stamps++;
    }
}

static struct tpacket_block_desc *block(const struct ring *ring, char *base, size_t number) {
    return (void *)(base + number * ring->block_bytes % ring->bytes);
}

static _Atomic uint32_t *status(struct tpacket_block_desc *block) {
    return (_Atomic uint32_t *)&block->hdr.bh1.block_status;
}

static void shift(struct tpacket3_hdr *to, const struct tpacket3_hdr *from) {
    int64_t ns = (int64_t)from->tp_sec * SECOND + from->tp_nsec + shared->offset_ns;
    to->tp_nsec = ns % SECOND;
    to->tp_sec = ns / SECOND;
}

/* A packet socket's ring is made of blocks. The kernel gets one back when the process has read its copy. */
_Noreturn static void *copy_blocks(void *argument) {
    struct ring *ring = argument;
    for (size_t copied = 0, returned = 0;;) {
        while (returned < copied && *status(block(ring, ring->copy, returned)) == TP_STATUS_KERNEL) {
            struct tpacket_block_desc *real = block(ring, ring->real, returned++);
            memset(real + 1, 0, sizeof(struct tpacket3_hdr));
            *status(real) = TP_STATUS_KERNEL;
        }
        struct tpacket_block_desc *from = block(ring, ring->real, copied), *to = block(ring, ring->copy, copied);
        int is_full = copied - returned == ring->bytes / ring->block_bytes;
        if (is_full || !(*status(from) & TP_STATUS_USER)) {
            /* To merge its rings, the process looks at the first stamp of an unfinished block. */
            struct tpacket3_hdr *first = (void *)(from + 1);
            if (!is_full && first->tp_sec) shift((void *)(to + 1), first);
            usleep(REST_US);
            continue;
        }
        memcpy(&to->hdr.bh1.num_pkts, &from->hdr.bh1.num_pkts,
               from->hdr.bh1.blk_len - ((char *)&from->hdr.bh1.num_pkts - (char *)from));
        char *at = (char *)to + to->hdr.bh1.offset_to_first_pkt;
        for (uint32_t left = to->hdr.bh1.num_pkts; left > 0; left--) {
            struct tpacket3_hdr *frame = (void *)at;
            shift(frame, frame);
            shared->shifted_stamps++;
            at += frame->tp_next_offset;
        }
        *status(to) = *status(from);
        copied++;
    }
}

int setsockopt(int fd, int level, int name, const void *value, socklen_t bytes) {
    if (level == SOL_PACKET && name == PACKET_RX_RING)
        requested_block_bytes = ((const struct tpacket_req *)value)->tp_block_size;
    return syscall(SYS_setsockopt, fd, level, name, value, bytes);
}

static int holds_slots(int fd) {
    struct bpf_map_info map = {0};
    union bpf_attr request = {.info = {.bpf_fd = fd, .info_len = sizeof map, .info = (uintptr_t)&map}};
    return syscall(SYS_bpf, BPF_OBJ_GET_INFO_BY_FD, &request, sizeof request.info) == 0
        && map.value_size == sizeof(struct slot);
}

static int is_packet_socket(int fd) {
    int domain = 0;
    return getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &(socklen_t){sizeof domain}) == 0 && domain == AF_PACKET;
}

void *mmap(void *at, size_t bytes, int protection, int flags, int fd, off_t offset) {
    void *real = real_mmap(at, bytes, protection, flags, fd, offset);
    if (fd < 0 || real == MAP_FAILED) return real;
    void *(*fill)(void *) = is_packet_socket(fd) ? copy_blocks : holds_slots(fd) ? copy_slots : NULL;
    if (!fill) return real;
    int index = ring_count++;
    void *copy = real_mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (index >= MOST_RINGS || copy == MAP_FAILED) abort();
    rings[index] = (struct ring){real, copy, bytes, requested_block_bytes};
    if (pthread_create(&(pthread_t){0}, NULL, fill, &rings[index])) abort();
    return copy;
}

void *mmap64(void *, size_t, int, int, int, off_t) __attribute__((alias("mmap")));

/* A copy stays mapped, because its thread goes on. */
int munmap(void *at, size_t bytes) {
    for (int index = 0; index < ring_count; index++)
        if (rings[index].copy == at) return 0;
    return syscall(SYS_munmap, at, bytes);
}
