// forge INTERFACE RATE FROM UNTIL HOP: between two Unix times, sends forged SYNs into a veth pair of the
// model's own namespace. The victim and its port change every HOP seconds.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { BURST = 64, FRAME_BYTES = 54 };

static void put16(uint8_t *at, uint16_t value) { memcpy(at, &(uint16_t){htons(value)}, 2); }
static void put32(uint8_t *at, uint32_t value) { memcpy(at, &(uint32_t){htonl(value)}, 4); }

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void forge(uint8_t *frame, uint32_t victim) {
  static const uint8_t SYN[FRAME_BYTES] = {
      2, [5] = 1, 2, [12] = 8, 0, 0x45, [17] = 40, [22] = 64, 6, [46] = 0x50, 2, 0xff, 0xff};
  memcpy(frame, SYN, FRAME_BYTES);
  put16(frame + 18, random());
  put32(frame + 26, 0x0b000000 + random() % 0x70000000);
  put32(frame + 30, (0x80 + victim * 37 % 64) << 24 | (0x130001 + (victim << 8)));
  put16(frame + 34, 1024 + random() % 60000);
  put16(frame + 36, 443 + victim);
  put32(frame + 38, random());
}

int main(int count, char **arguments) {
  if (count != 6) return 2;
  struct sockaddr_ll link = {.sll_family = AF_PACKET, .sll_ifindex = if_nametoindex(arguments[1])};
  int wire = socket(AF_PACKET, SOCK_RAW, 0);
  if (!link.sll_ifindex || bind(wire, (struct sockaddr *)&link, sizeof link)) return 2;
  double rate = atof(arguments[2]), from = atof(arguments[3]), until = atof(arguments[4]);
  double hop = atof(arguments[5]);

  static uint8_t frames[BURST][FRAME_BYTES];
  static struct iovec parts[BURST];
  static struct mmsghdr messages[BURST];
  for (int nth = 0; nth < BURST; nth++) {
    parts[nth] = (struct iovec){frames[nth], FRAME_BYTES};
    messages[nth].msg_hdr = (struct msghdr){.msg_iov = parts + nth, .msg_iovlen = 1};
  }
  for (double due = from; due < until; due += BURST / rate) {
    double wait = due - now();
    if (wait > 1e-3) usleep(wait * 1e6);
    for (int nth = 0; nth < BURST; nth++) forge(frames[nth], (due - from) / hop);
    sendmmsg(wire, messages, BURST, 0);
  }
}
