// replay INTERFACE PCAP FIRST COUNT RATE STAMPED CPU...: sends COUNT frames of a capture, from its FIRST on and in laps,
// into a veth pair of the caller's own namespace. Each lap has new addresses, with sound checksums. Each CPU sends the
// address pairs that a symmetric hash gives it, as a card's queues would. With STAMPED 1 it sends at once, and only
// stamps the frames at RATE. Otherwise a CPU that cannot keep RATE stops when its time is up. It prints how many the kernel took.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <linux/if_packet.h>
#include <linux/net_tstamp.h>
#include <net/if.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <time.h>

enum { BURST = 64, HEAD_BYTES = 128, MOST_THREADS = 256, RECORD_BYTES = 16, FILE_HEADER_BYTES = 24 };

static uint8_t **frames, *owners;
static long frame_count, first, count, began;
static double rate;
static int interface, is_stamped;
static char **cpus;
static _Atomic long sent;

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static int be16(const uint8_t *at) { return at[0] << 8 | at[1]; }

static uint32_t word(const uint8_t *at) {
  uint32_t value;
  memcpy(&value, at, sizeof value);
  return value;
}

static int length(const uint8_t *frame) { return word(frame - 8); }

// 0 if there is none.
static int ip_at(const uint8_t *frame, int len) {
  int at = 14, kind = be16(frame + 12);
  for (; (kind == 0x8100 || kind == 0x88a8) && at < 34; at += 4) kind = be16(frame + at + 2);
  if (kind == 0x8847) {
    while (!(frame[at + 2] & 1) && at < 34) at += 4;
    at += 4;
  } else if (kind == 0x8864) {
    at += 8;
  } else if (kind != 0x800 && kind != 0x86dd) {
    return 0;
  }
  int version = frame[at] >> 4;
  return (version == 4 && len >= at + 20) || (version == 6 && len >= at + 40) ? at : 0;
}

static void add(uint8_t *at, int more) {
  int sum = be16(at) + more;
  sum = (sum & 0xffff) + (sum >> 16);
  at[0] = sum >> 8, at[1] = sum;
}

static void readdress(uint8_t *frame, int len, long lap) {
  int at = ip_at(frame, len);
  if (!at || !lap) return;
  uint8_t *ip = frame + at;
  int is_v4 = *ip >> 4 == 4, more = lap * 257 % 0xffff, less = 0xffff - 2 * more % 0xffff, proto = ip[is_v4 ? 9 : 6];
  add(ip + (is_v4 ? 12 : 10), more), add(ip + (is_v4 ? 16 : 26), more);
  if (is_v4) add(ip + 10, less);
  int sum_at = at + (is_v4 ? (*ip & 15) * 4 : 40) + (proto == 6 ? 16 : proto == 17 ? 6 : proto == 58 ? 2 : len);
  if (!(is_v4 && be16(ip + 6) & 0x1fff) && sum_at + 2 <= len && be16(frame + sum_at)) add(frame + sum_at, less);
}

static void *send_own(void *number) {
  cpu_set_t own = {};
  CPU_SET(atoi(cpus[(long)number]), &own);
  sched_setaffinity(0, sizeof own, &own);
  int out = socket(AF_PACKET, SOCK_RAW, 0);
  setsockopt(out, SOL_PACKET, PACKET_QDISC_BYPASS, &(int){1}, sizeof(int));
  if (is_stamped) setsockopt(out, SOL_SOCKET, SO_TXTIME, &(struct sock_txtime){CLOCK_REALTIME}, sizeof(struct sock_txtime));
  struct sockaddr_ll to = {.sll_family = AF_PACKET, .sll_protocol = 8, .sll_ifindex = interface};
  struct mmsghdr messages[BURST];
  struct iovec pieces[BURST][2];
  uint8_t heads[BURST][HEAD_BYTES];
  struct { struct cmsghdr header; long time; } stamps[BURST];
  long ends = is_stamped ? LONG_MAX : began + (long)(count / rate * 1e9);
  for (long nth = 0, place = first % frame_count, lap = first / frame_count; nth < count && now() < ends;) {
    int ready = 0;
    for (; ready < BURST && nth < count; nth++) {
      if (owners[place] == (long)number) {
        uint8_t *frame = frames[place], *head = heads[ready];
        int len = length(frame), head_len = len < HEAD_BYTES ? len : HEAD_BYTES;
        memcpy(head, frame, head_len), memcpy(head, "\2\0\0\0\0\7", 6), readdress(head, head_len, lap);
        pieces[ready][0] = (struct iovec){head, head_len}, pieces[ready][1] = (struct iovec){frame + head_len, len - head_len};
        stamps[ready].header = (struct cmsghdr){sizeof *stamps, SOL_SOCKET, SCM_TXTIME};
        stamps[ready].time = began + (long)(nth / rate * 1e9);
        messages[ready].msg_hdr = (struct msghdr){&to, sizeof to, pieces[ready], 2, is_stamped ? stamps + ready : NULL, is_stamped * sizeof *stamps};
        ready++;
      }
      if (++place == frame_count) place = 0, lap++;
    }
    long due = began + (long)(nth / rate * 1e9);
    if (!is_stamped && due > now() + 200000) clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){due / 1000000000, due % 1000000000}, NULL);
    for (int done = 0; done < ready;) {
      int taken = sendmmsg(out, messages + done, ready - done, 0);
      done += taken > 0 ? taken : 1, sent += taken > 0 ? taken : 0;
    }
  }
  return NULL;
}

int main(int argc, char **argv) {
  int threads = argc - 7, file = threads > 0 && threads <= MOST_THREADS ? open(argv[2], O_RDONLY) : -1;
  struct stat status;
  if (fstat(file, &status) || !(interface = if_nametoindex(argv[1]))) return fputs("see the first lines of replay.c\n", stderr), 2;
  first = atol(argv[3]), count = atol(argv[4]), rate = atof(argv[5]), is_stamped = atoi(argv[6]), cpus = argv + 7;
  uint8_t *at = mmap(NULL, status.st_size, PROT_READ, MAP_SHARED | MAP_POPULATE, file, 0), *end = at + status.st_size;
  frames = calloc(status.st_size / RECORD_BYTES, sizeof *frames), owners = malloc(status.st_size / RECORD_BYTES);
  for (at += FILE_HEADER_BYTES + RECORD_BYTES; at < end; at += length(at) + RECORD_BYTES) {
    uint8_t *ip = at + ip_at(at, length(at));
    int is_v4 = *ip >> 4 == 4;
    uint64_t pair = ip == at ? 0 : word(ip + (is_v4 ? 12 : 20)) + word(ip + (is_v4 ? 16 : 36));
    owners[frame_count] = (pair * 0x9e3779b97f4a7c15 >> 48) % threads, frames[frame_count++] = at;
  }
  began = now();
  pthread_t running[MOST_THREADS];
  for (long nth = 0; nth < threads; nth++) pthread_create(running + nth, NULL, send_own, (void *)nth);
  for (long nth = 0; nth < threads; nth++) pthread_join(running[nth], NULL);
  printf("%ld %.3f\n", sent, (now() - began) / 1e9);
}
