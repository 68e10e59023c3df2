/* Forks all through another thread's first connect. Every child must be able to connect.
 * Usage: first_connect CLUSTER_FILE VOLUME */
#define _GNU_SOURCE
#include <assert.h>
#include <onecopy.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { ALLOCATIONS_BETWEEN_FORKS = 3, MOST_CHILDREN = 200 };

extern void *__libc_malloc(size_t);

static _Thread_local bool is_watched;
static sem_t fork_wanted, forked;
static atomic_bool is_forking, has_connected;

/* Has the main thread fork here. The library may hold that up, so this does not wait for long. */
void *malloc(size_t size) {
    static int count;
    if (is_watched && count++ % ALLOCATIONS_BETWEEN_FORKS == 0 && !atomic_exchange(&is_forking, true)) {
        struct timespec until;
        while (sem_trywait(&forked) == 0) continue;
        sem_post(&fork_wanted);
        clock_gettime(CLOCK_REALTIME, &until);
        until.tv_sec++;
        sem_timedwait(&forked, &until);
    }
    return __libc_malloc(size);
}

static bool connects(const char *cluster_file) {
    OnecopyClient *client;
    OnecopyOptions options = {.cache_bytes = 1 << 17};
    return onecopy_connect(cluster_file, &options, &client) == ONECOPY_STATUS_OK;
}

static void *connect_first(void *cluster_file) {
    is_watched = true;
    assert(connects(cluster_file));
    is_watched = false;
    has_connected = true;
    sem_post(&fork_wanted);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t thread;
    int children = 0, status, turn[2];
    assert(argc == 3 && pipe(turn) == 0);
    sem_init(&fork_wanted, 0, 0);
    sem_init(&forked, 0, 0);
    pthread_create(&thread, NULL, connect_first, argv[1]);
    for (; sem_wait(&fork_wanted) == 0 && !has_connected; children++) {
        if (fork() == 0) {
            char go;
            close(turn[1]);
            if (read(turn[0], &go, 1) != 1) _exit(1);
            alarm(60);
            _exit(!connects(argv[1]));
        }
        is_forking = children >= MOST_CHILDREN;
        sem_post(&forked);
    }
    assert(children > 1);
    while (children-- > 0) assert(write(turn[1], "", 1) == 1 && wait(&status) > 0 && status == 0);
}
