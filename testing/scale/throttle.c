// Reads lines of "PID CORES", and holds each such process to that much CPU by stopping it for a part of
// every 20 ms. That stands for a slow machine. CORES 0 lets it go, and -1 freezes it.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>

#define PERIOD 0.02
#define GOLDEN 0.618034
enum { MOST_HELD = 4096 };

static struct held {
  int pid;
  _Atomic double cores;
} all[MOST_HELD];

static double read_clock(clockid_t clock) {
  struct timespec time;
  return clock_gettime(clock, &time) ? -1 : time.tv_sec + time.tv_nsec / 1e9;
}

static void sleep_until(double moment) {
  struct timespec time = {moment, (moment - (long)moment) * 1e9};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, 0);
}

static void *hold(void *argument) {
  struct held *it = argument;
  clockid_t cpu;
  if (clock_getcpuclockid(it->pid, &cpu)) return 0;
  // The processes take their turns at different times.
  double turns = (it - all) * GOLDEN, phase = turns - (long)turns;
  double due = ((long)(read_clock(CLOCK_MONOTONIC) / PERIOD) + 1 + phase) * PERIOD;
  double used = read_clock(cpu), credit = 0;
  for (int is_stopped = 0;; due += PERIOD) {
    sleep_until(due);
    double now_used = read_clock(cpu), share = it->cores * PERIOD, now = read_clock(CLOCK_MONOTONIC);
    if (now_used < 0) return 0;
    if (now > due + PERIOD) due = now;
    credit = share > 0 ? credit + share - (now_used - used) : 0;
    used = now_used;
    if (is_stopped != (share < 0)) kill(it->pid, is_stopped ? SIGCONT : SIGSTOP);
    is_stopped = share < 0;
    if (share <= 0) continue;
    if (credit > 3 * share) credit = 3 * share;
    if (credit < -30 * share) credit = -30 * share;
    double slice = credit < share / 4 ? share / 4 : credit;
    if (slice < PERIOD * 0.95) {
      sleep_until(now + slice);
      kill(it->pid, SIGSTOP);
      is_stopped = 1;
    }
  }
}

int main(void) {
  sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1});
  int pid, count = 0;
  double cores;
  while (count < MOST_HELD && scanf("%d %lf", &pid, &cores) == 2) {
    struct held *it = all;
    while (it < all + count && it->pid != pid) it++;
    it->cores = cores;
    if (it == all + count) {
      pthread_t thread;
      it->pid = pid;
      count++;
      pthread_create(&thread, 0, hold, it);
    }
  }
}
