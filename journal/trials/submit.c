// Times ways to submit a read or a commit from a polling thread: submit FILE LANE_CPU OTHER_CPU
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#define N 1000
#define SLOTS 16384
enum { DIRECT = 1, AIO = 2, URING = 4, THREAD = 8, POLLS = 16, ASYNC = 32, SQPOLL = 64, DSYNC = 128, READ = 256, BARE = 512, SHORT = 1024, SPINS = 2048, FSYNC = 4096 };
static int fd, how, other; static char *buf; static aio_context_t aio; static atomic_int job, done;
static long clk(int id) { struct timespec t; clock_gettime(id, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
#define now() clk(CLOCK_MONOTONIC)
#define must(x) do { if (!(x)) { perror(#x); exit(1); } } while (0)
static cpu_set_t only(int cpu) { cpu_set_t s; CPU_ZERO(&s); CPU_SET(cpu, &s); return s; }
static void pin(int cpu) { cpu_set_t s = only(cpu); sched_setaffinity(0, sizeof s, &s); }
static int count(void) { return how & (READ | BARE) ? 1 : 3; }
static long at(int i) { return 8192L * (i ? (i - 1) * 248 + rand() % 8 : 256 + rand() % (SLOTS - 256)); }
static int len(int i) { return i && how & SHORT ? 4096 : 8192; }
static void aio_start(int op, int n) {
    struct iocb c[3], *p[3];
    for (int i = 0; i < n; i++) {
        c[i] = (struct iocb){.aio_lio_opcode = op, .aio_fildes = fd}, p[i] = &c[i];
        if (op != IOCB_CMD_FDSYNC) c[i].aio_buf = (long)buf, c[i].aio_nbytes = len(i), c[i].aio_offset = at(i), c[i].aio_rw_flags = how & DSYNC ? 2 : 0;
    }
    must(syscall(SYS_io_submit, aio, n, p) == n);
}
static int aio_ended(void) { atomic_uint *r = (void *)aio; if (r[2] == r[3]) return 0; r[2] = (r[2] + 1) % r[1]; return 1; }
static void aio_wait(int n) { struct io_event e[3]; if (how & (POLLS | SPINS)) while (n) n -= aio_ended(); else must(syscall(SYS_io_getevents, aio, n, n, e, 0) == n); }
static void work(void) {
    if (how & DIRECT) {
        if (how & READ) { must(pread(fd, buf, 8192, at(0)) > 0); return; }
        for (int i = 0; i < count(); i++) must(pwrite(fd, buf, len(i), at(i)) > 0);
        fdatasync(fd); return;
    }
    aio_start(how & READ ? IOCB_CMD_PREAD : IOCB_CMD_PWRITE, count()), aio_wait(count());
    if (how & FSYNC) fdatasync(fd); else if (!(how & (READ | DSYNC))) aio_start(IOCB_CMD_FDSYNC, 1), aio_wait(1);
}
static void *serve(void *_) {
    for (pin(other);; done = 1) {
        while (!job) if (!(how & POLLS)) syscall(SYS_futex, &job, FUTEX_WAIT_PRIVATE, 0, 0);
        if (atomic_exchange(&job, 0) == 2) return 0;
        work();
    }
}
static int cmp(const void *a, const void *b) { return (*(long *)a > *(long *)b) - (*(long *)a < *(long *)b); }
static void run(const char *name, int flags) {
    static long held[N], all[N]; pthread_t thread; how = flags;
    struct io_uring_params p = {.flags = how & SQPOLL ? IORING_SETUP_SQPOLL | IORING_SETUP_SQ_AFF : 0, .sq_thread_cpu = other, .sq_thread_idle = 1};
    int ring = syscall(SYS_io_uring_setup, 8, &p); must(ring >= 0);
    char *r = mmap(0, 4096, 3, MAP_SHARED, ring, 0); struct io_uring_sqe *sqes = mmap(0, 512, 3, MAP_SHARED, ring, IORING_OFF_SQES);
#define R(field) (*(atomic_uint *)(r + p.field))
    for (int i = 0; i < 8; i++) (&R(sq_off.array))[i] = i;
    cpu_set_t s = only(other); syscall(SYS_io_uring_register, ring, IORING_REGISTER_IOWQ_AFF, &s, sizeof s);
    if (how & THREAD) pthread_create(&thread, 0, serve, 0);
    long cpu = clk(CLOCK_THREAD_CPUTIME_ID) - clk(CLOCK_PROCESS_CPUTIME_ID);
    for (int n = 0; n < N; n++) {
        for (long t = now() + rand() % 400000; now() < t;);
        long began = now(); int left = 0;
        if (how & THREAD) { job = left = 1; if (!(how & POLLS)) syscall(SYS_futex, &job, FUTEX_WAKE_PRIVATE, 1); }
        else if (how & DIRECT) work();
        else if (how & AIO) aio_start(how & READ ? IOCB_CMD_PREAD : IOCB_CMD_PWRITE, left = count());
        else {
            for (; left < count(); left++) sqes[(R(sq_off.tail) + left) % 8] = (struct io_uring_sqe){.opcode = how & READ ? IORING_OP_READ : IORING_OP_WRITE, .flags = how & ASYNC ? IOSQE_ASYNC : 0, .fd = fd, .off = at(left), .addr = (long)buf, .len = len(left), .rw_flags = how & DSYNC ? 2 : 0};
            if (!(how & (READ | DSYNC))) sqes[(R(sq_off.tail) + left++) % 8] = (struct io_uring_sqe){.opcode = IORING_OP_FSYNC, .flags = IOSQE_IO_DRAIN, .fd = fd, .fsync_flags = 1};
            R(sq_off.tail) += left;
            if (!(how & SQPOLL) || R(sq_off.flags) & IORING_SQ_NEED_WAKEUP) syscall(SYS_io_uring_enter, ring, left, 0, how & SQPOLL ? IORING_ENTER_SQ_WAKEUP : 0, 0, 0);
        }
        long last = now(); held[n] = last - began;
        while (left) {
            if (how & THREAD) left -= done && atomic_exchange(&done, 0);
            else if (how & AIO) left -= aio_ended();
            else if (R(cq_off.head) != R(cq_off.tail)) { must(((struct io_uring_cqe *)(r + p.cq_off.cqes))[R(cq_off.head) % 16].res >= 0); R(cq_off.head)++, left--; }
            long t = now(); held[n] += t - last > 1000 ? t - last : 0, last = t;
        }
        all[n] = last - began;
    }
    if (how & THREAD) job = 2, syscall(SYS_futex, &job, FUTEX_WAKE_PRIVATE, 1), pthread_join(thread, 0);
    cpu += clk(CLOCK_PROCESS_CPUTIME_ID) - clk(CLOCK_THREAD_CPUTIME_ID);
    munmap(r, 4096), munmap(sqes, 512), close(ring), qsort(held, N, 8, cmp), qsort(all, N, 8, cmp);
    printf("%-16s %.1f %.0f | %.0f %.0f | %.0f\n", name, held[N / 2] / 1e3, held[N * 99 / 100] / 1e3, all[N / 2] / 1e3, all[N * 99 / 100] / 1e3, cpu / 1e3 / N);
}
int main(int argc, char **argv) {
    int is_disk = !strstr(argv[1], "/shm/");
    fd = open(argv[1], O_RDWR | O_CREAT | O_EXCL | (is_disk ? O_DIRECT : 0), 0600), other = atoi(argv[3]); must(fd >= 0); unlink(argv[1]);
    buf = aligned_alloc(8192, 1 << 20), memset(buf, 7, 1 << 20), syscall(SYS_io_setup, 8, &aio);
    for (int i = 0; i < SLOTS / 128; i++) must(write(fd, buf, 1 << 20) > 0);
    fsync(fd), pin(atoi(argv[2])), puts("us: lane held p50 p99 | whole p50 p99 | others' CPU");
    run("r pread", READ | DIRECT), run("r aio", READ | AIO), run("r uring", READ | URING);
    if (is_disk) run("r uring async", READ | URING | ASYNC), run("r sqpoll", READ | URING | SQPOLL), run("r thread", READ | THREAD | DIRECT), run("r thread polls", READ | THREAD | POLLS | AIO);
    run("c bare", DIRECT | BARE), run("c pwrites", DIRECT), run("c uring", URING);
    if (!is_disk) return run("c pwrites 4k", DIRECT | SHORT), 0;
    run("c uring dsync", URING | DSYNC), run("c uring async", URING | ASYNC), run("c sqpoll", URING | SQPOLL);
    run("c th polls", THREAD | POLLS | AIO), run("c th polls bare", THREAD | POLLS | AIO | BARE), run("c th polls 4k", THREAD | POLLS | AIO | SHORT), run("c th spins", THREAD | SPINS | AIO);
    run("c th spins fsync", THREAD | SPINS | AIO | FSYNC), run("c th fsync", THREAD | AIO | FSYNC), run("c th dsync", THREAD | AIO | DSYNC);
}
