/* Preloaded into one process, this makes it see a machine whose clock is wrong. It shifts the time
 * of day and the stamps of captured frames. The kernel writes those, so an eBPF program is changed
 * as it is loaded, and a packet socket's ring is copied by a thread. $SKEW_FILE holds a `struct shared`. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/bpf.h>
#include <linux/if_packet.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SECOND = 1000000000, REST_US = 300, MOST_RINGS = 256 };

/* The harness may change the offset at any time. The eBPF program has a copy in the kernel. */
static struct shared { _Atomic int64_t offset_ns, has_shifted; } *shared, *kernel;
static int kernel_map;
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
    if (kernel) {
        kernel->offset_ns = shared->offset_ns;
        shared->has_shifted |= kernel->has_shifted;
    }
    int result = real_clock_gettime(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) {
        int64_t ns = time->tv_sec * SECOND + time->tv_nsec + shared->offset_ns;
        *time = (struct timespec){ns / SECOND, ns % SECOND};
    }
    return result;
}

/* Appends code that adds the offset to a register. It overwrites register 1. */
static struct bpf_insn *add_offset(struct bpf_insn *end, int to) {
    *end++ = (struct bpf_insn){BPF_LD | BPF_DW | BPF_IMM, 1, BPF_PSEUDO_MAP_VALUE, 0, kernel_map};
    *end++ = (struct bpf_insn){0};
    *end++ = (struct bpf_insn){BPF_ST | BPF_DW | BPF_MEM, 1, 0, offsetof(struct shared, has_shifted), 1};
    *end++ = (struct bpf_insn){BPF_LDX | BPF_DW | BPF_MEM, 1, 1, offsetof(struct shared, offset_ns), 0};
    *end++ = (struct bpf_insn){BPF_ALU64 | BPF_ADD | BPF_X, to, 1, 0, 0};
    return end;
}

/* Each instruction that reads a frame's stamp or the clock becomes a detour, which shifts the result. */
static void shift_program(union bpf_attr *load) {
    if (!kernel) {
        union bpf_attr map = {.map_type = BPF_MAP_TYPE_ARRAY, .key_size = 4, .value_size = sizeof *kernel,
                              .max_entries = 1, .map_flags = BPF_F_MMAPABLE};
        kernel_map = syscall(SYS_bpf, BPF_MAP_CREATE, &map, sizeof map);
        void *mapped = real_mmap(NULL, sizeof *kernel, PROT_READ | PROT_WRITE, MAP_SHARED, kernel_map, 0);
        if (mapped == MAP_FAILED) abort();
        kernel = mapped;
        kernel->offset_ns = shared->offset_ns;
    }
    size_t bytes = load->insn_cnt * sizeof(struct bpf_insn);
    struct bpf_insn *code = memcpy(malloc(9 * bytes), (void *)load->insns, bytes), *end = code + load->insn_cnt;
    for (struct bpf_insn *at = code; at < code + load->insn_cnt; at++) {
        struct bpf_insn read = *at;
        int is_stamp = read.code == (BPF_LDX | BPF_DW | BPF_MEM) && read.off == offsetof(struct __sk_buff, tstamp);
        int is_clock = read.code == (BPF_JMP | BPF_CALL) && read.imm == BPF_FUNC_ktime_get_tai_ns;
        if (!is_stamp && !is_clock) continue;
        *at = (struct bpf_insn){BPF_JMP | BPF_JA, .off = end - at - 1};
        *end++ = read;
        if (is_stamp) { /* A frame with no stamp has 0. */
            *end = (struct bpf_insn){BPF_JMP | BPF_JEQ | BPF_K, read.dst_reg, .off = at - end};
            end++;
        }
        end = add_offset(end, read.dst_reg);
        *end = (struct bpf_insn){BPF_JMP | BPF_JA, .off = at - end};
        end++;
    }
    load->insns = (uintptr_t)code;
    load->insn_cnt = end - code;
}

long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long word[6];
    va_list words;
    va_start(words, number);
    for (int index = 0; index < 6; index++) word[index] = va_arg(words, long);
    va_end(words);
    if (number == SYS_bpf && (int)word[0] == BPF_PROG_LOAD) shift_program((void *)word[1]);
    return real(number, word[0], word[1], word[2], word[3], word[4], word[5]);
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
            shared->has_shifted = 1;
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

static int is_packet_socket(int fd) {
    int domain = 0;
    return getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &(socklen_t){sizeof domain}) == 0 && domain == AF_PACKET;
}

void *mmap(void *at, size_t bytes, int protection, int flags, int fd, off_t offset) {
    void *real = real_mmap(at, bytes, protection, flags, fd, offset);
    if (fd < 0 || real == MAP_FAILED || !is_packet_socket(fd)) return real;
    int index = ring_count++;
    void *copy = real_mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (index >= MOST_RINGS || copy == MAP_FAILED) abort();
    rings[index] = (struct ring){real, copy, bytes, requested_block_bytes};
    if (pthread_create(&(pthread_t){0}, NULL, copy_blocks, &rings[index])) abort();
    return copy;
}

void *mmap64(void *, size_t, int, int, int, off_t) __attribute__((alias("mmap")));

/* A copy stays mapped, because its thread goes on. */
int munmap(void *at, size_t bytes) {
    for (int index = 0; index < ring_count; index++)
        if (rings[index].copy == at) return 0;
    return syscall(SYS_munmap, at, bytes);
}
