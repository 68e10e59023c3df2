// Gives a peer the read and flush times that a trial's servers have. Load it with LD_PRELOAD.
//
// SLOW_FLUSH_US is the least time of a flush, and SLOW_READ_US that of a direct read. With
// SLOW_CACHED_READS it is that of any pread of a page, for a program that has no direct reads.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { NANOS_PER_SECOND = 1000000000, PAGE = 4096 };
static long flush_nanos, read_nanos;
static int slows_cached_reads;

__attribute__((constructor)) static void read_settings(void) {
  flush_nanos = 1000 * atol(getenv("SLOW_FLUSH_US") ?: "0");
  read_nanos = 1000 * atol(getenv("SLOW_READ_US") ?: "0");
  slows_cached_reads = getenv("SLOW_CACHED_READS") != NULL;
  // A sleep is 50 µs late otherwise. Threads and children inherit it.
  prctl(PR_SET_TIMERSLACK, 1);
}

static long at_least(long nanos, long call, long fd, const void *to, long size, long offset) {
  struct timespec end;
  clock_gettime(CLOCK_MONOTONIC, &end);
  long result = syscall(call, fd, to, size, offset, 0);
  end.tv_sec += (end.tv_nsec + nanos) / NANOS_PER_SECOND;
  end.tv_nsec = (end.tv_nsec + nanos) % NANOS_PER_SECOND;
  while (nanos && clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) {}
  return result;
}

static long nanos_to_read(int fd, size_t size) {
  return (slows_cached_reads && size >= PAGE) || fcntl(fd, F_GETFL) & O_DIRECT ? read_nanos : 0;
}

int fsync(int fd) { return at_least(flush_nanos, SYS_fsync, fd, NULL, 0, 0); }
int fdatasync(int fd) { return at_least(flush_nanos, SYS_fdatasync, fd, NULL, 0, 0); }
ssize_t pread(int fd, void *to, size_t size, off_t at) { return at_least(nanos_to_read(fd, size), SYS_pread64, fd, to, size, at); }
ssize_t pread64(int fd, void *to, size_t size, off64_t at) { return pread(fd, to, size, at); }
ssize_t preadv(int fd, const struct iovec *to, int count, off_t at) { return at_least(nanos_to_read(fd, PAGE), SYS_preadv, fd, to, count, at); }
