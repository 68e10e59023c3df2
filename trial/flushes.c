// A write's flushes and nothing else: two of three stores, then two of three witnesses, on one disk.
// flushes DIR RATE SWITCHES. A rate of 0 is one write at a time. All hand-overs poll.
// N: no witness. 1: one request a commit. D: RWF_DSYNC. P: two flushes in flight each. H: notes are not held.
// M: only two witnesses. R: 10,000 reads a second too. X: blocks are scattered over 250 MiB. S: poll for the writes.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#define ON(c) (strchr(sw, c) != 0)
static char *sw, *buf; static int fd[6];
static _Atomic long staged[3], taken[6], durable[3], noted[3], witnessed[3][3];
static double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static void raise_to(_Atomic long *a, long v) { long o = *a; while (o < v && !atomic_compare_exchange_weak(a, &o, v)); }
static void flush(aio_context_t x, int f, int n, long *at, long *len) {
  struct iocb c[64] = {}, *p[64]; struct io_event e[64];
  for (int i = 0; i < n; i++) p[i] = c + i, c[i] = (struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = f, .aio_buf = (long)buf, .aio_nbytes = len[i], .aio_offset = at[i], .aio_rw_flags = ON('D') ? 2 : 0};
  if (syscall(SYS_io_submit, x, n, p) != n) abort();
  while (n) { n -= syscall(SYS_io_getevents, x, ON('S') ? 0 : n, n, e, 0); if (n) sched_yield(); }
  if (!ON('D')) fdatasync(f);
}
static void *disk(void *arg) {
  long d = (long)arg; aio_context_t x = 0; syscall(SYS_io_setup, 64, &x);
  for (;; sched_yield()) {
    long had = taken[d], s[3] = {noted[0], noted[1], noted[2]}, n = d < 3 ? staged[d] : s[0] + s[1] + s[2];
    if (n <= had || !atomic_compare_exchange_strong(taken + d, &had, n)) continue;
    if (d < 3) {
      long k = n - had > 60 ? 60 : n - had;
      long at[64] = {n % 4 * 8192, (32 + n % 4) * 8192}, len[64] = {8192, 8192};
      for (int i = 2; i < k + 2; i++) at[i] = (64 + (had + i) * 40503 % 32000) * 8192, len[i] = 8192;
      if (ON('X')) flush(x, fd[d], k + 2, at, len); else
      flush(x, fd[d], ON('1') ? 1 : 3, (long[]){(64 + had % 900) * 8192, n % 4 * 8192, (32 + n % 4) * 8192}, (long[]){(k + 2 * ON('1')) * 8192, 8192, 8192});
      while (durable[d] != had) sched_yield();
      durable[d] = n;
    } else {
      flush(x, fd[d], 1, (long[]){n % 64 * 4096}, (long[]){4096});
      for (int i = 0; i < 3; i++) raise_to(&witnessed[d - 3][i], s[i]);
    }
  }
}
static void *reads(void *arg) {
  aio_context_t x = 0; syscall(SYS_io_setup, 256, &x); struct io_event e[64]; char *into = aligned_alloc(4096, 8192);
  for (double t = now();; t += 100) {
    while (now() < t) sched_yield();
    struct iocb c = {.aio_fildes = fd[rand() % 3], .aio_buf = (long)into, .aio_nbytes = 8192, .aio_offset = rand() % (ON('X') ? 32000 : 1024) * 8192}, *p = &c;
    syscall(SYS_io_submit, x, 1, &p); syscall(SYS_io_getevents, x, 0, 64, e, 0);
  }
}
static int cmp(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }
static struct { double due; long own, other; int mirror; } w[3][100000]; static double took[300000];
int main(int c, char **v) {
  double rate = atof(v[2]); sw = v[3]; buf = memset(aligned_alloc(4096, 8 << 20), 7, 8 << 20); pthread_t t;
  for (int i = 0; i < 6; i++) fd[i] = open(v[1], O_TMPFILE | O_RDWR | O_DIRECT, 0600), pwrite(fd[i], buf, 8 << 20, 0), fsync(fd[i]);
  for (int i = 0; i < 96 * ON('X'); i++) pwrite(fd[i % 3], buf, 8 << 20, (i / 3L) << 23), fsync(fd[i % 3]);
  for (long i = 0; i < (ON('P') ? 12 : 6); i++) if (i % 6 < (ON('N') ? 3 : ON('M') ? 5 : 6)) pthread_create(&t, 0, disk, (void *)(i % 6));
  if (ON('R')) pthread_create(&t, 0, reads, 0);
  long made[3] = {}, stored[3] = {}, done[3] = {}, all = 0, n = 0;
  for (double due = now(), end = due + 7e5; now() < end; sched_yield()) {
    if (rate ? due <= now() : all == n) {
      int p = rand() % 3, m = (p + 1 + rand() % 2) % 3; all++;
      w[p][made[p]++] = (typeof(w[0][0])){rate ? due : now(), ++staged[p], ++staged[m], m};
      if (rate) due -= log(1 - drand48()) * 1e6 / rate;
    }
    for (int p = 0; p < 3; p++) {
      while (stored[p] < made[p] && durable[p] >= w[p][stored[p]].own && durable[w[p][stored[p]].mirror] >= w[p][stored[p]].other) stored[p]++;
      while (done[p] < stored[p] && (ON('N') || (witnessed[0][p] > done[p]) + (witnessed[1][p] > done[p]) + (witnessed[2][p] > done[p]) > 1)) took[n++] = now() - w[p][done[p]++].due;
      if (ON('H') || done[p] == noted[p]) noted[p] = stored[p];
    }
  }
  qsort(took, n, 8, cmp); printf("%s:%.0f ", sw, took[n / 2]);
}
