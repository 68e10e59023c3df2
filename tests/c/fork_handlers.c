/* Fork handlers that are older than the library's, and so run inside them. One waits for a mutex
 * whose holder has to dial, and the child's connects anew.
 * Usage: fork_handlers CLUSTER_FILE VOLUME */
#define _GNU_SOURCE
#include <assert.h>
#include <onecopy.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/wait.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t locked, forking;
static char **arguments;

static void connect_and_write(void) {
    static const uint8_t zeros[ONECOPY_BLOCK_SIZE];
    OnecopyClient *client;
    OnecopyVolume *volume;
    OnecopyOptions options = {.cache_bytes = 1 << 17};
    assert(onecopy_connect(arguments[1], &options, &client) == ONECOPY_STATUS_OK);
    assert(onecopy_volume_open(client, arguments[2], &volume) == ONECOPY_STATUS_OK);
    assert(onecopy_write(volume, 0, zeros, NULL, NULL) == ONECOPY_STATUS_OK);
    onecopy_volume_free(volume);
    onecopy_client_free(client);
}

static void before_fork(void) {
    sem_post(&forking);
    pthread_mutex_lock(&mutex);
}

static void in_parent(void) { pthread_mutex_unlock(&mutex); }

static void in_child(void) {
    alarm(60);
    connect_and_write();
}

static void *dial_under_the_mutex(void *unused) {
    pthread_mutex_lock(&mutex);
    sem_post(&locked);
    sem_wait(&forking);
    connect_and_write();
    pthread_mutex_unlock(&mutex);
    return unused;
}

int main(int argc, char **argv) {
    pthread_t thread;
    int status;
    assert(argc == 3);
    arguments = argv;
    alarm(120);
    sem_init(&locked, 0, 0);
    sem_init(&forking, 0, 0);
    pthread_atfork(before_fork, in_parent, in_child);
    connect_and_write();
    pthread_create(&thread, NULL, dial_under_the_mutex, NULL);
    sem_wait(&locked);
    if (fork() == 0) _exit(0);
    assert(wait(&status) > 0 && status == 0);
    pthread_join(thread, NULL);
}
