/* The library leaves its host's signals alone, and lives with a limit on threads.
 * Usage: host CLUSTER_FILE VOLUME COORDINATOR_PID... */
#define _GNU_SOURCE
#include <assert.h>
#include <dlfcn.h>
#include <errno.h>
#include <onecopy.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define OK(call) assert((call) == ONECOPY_STATUS_OK)

/* How many more threads may start. Root is exempt from the kernel's limit. */
static atomic_int threads_left = 1000000;

int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*run)(void *), void *with) {
    __typeof__(pthread_create) *real = dlsym(RTLD_NEXT, "pthread_create");
    return threads_left-- > 0 ? real(thread, how, run, with) : EAGAIN;
}

int main(int argc, char **argv) {
    OnecopyClient *client, *other;
    OnecopyVolume *volume, *again;
    OnecopyPage *page;
    sigset_t wanted;
    int taken, limit = 0;
    assert(argc > 3);
    OK(onecopy_connect(argv[1], NULL, &client));
    OK(onecopy_volume_open(client, argv[2], &volume));

    sigemptyset(&wanted);
    sigaddset(&wanted, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &wanted, NULL);
    kill(getpid(), SIGTERM);
    assert(sigwait(&wanted, &taken) == 0 && taken == SIGTERM);

    threads_left = 0;
    /* An open needs threads only once the coordinators' leader is silent. */
    for (int at = 3; at < argc; at++) assert(kill(atoi(argv[at]), SIGSTOP) == 0);
    OnecopyStatus status;
    do status = onecopy_volume_open(client, "another", &again);
    while (status == ONECOPY_STATUS_UNKNOWN_VOLUME);
    assert(status == ONECOPY_STATUS_FAILED && strstr(onecopy_last_error(), "cannot start a thread"));
    for (int at = 3; at < argc; at++) assert(kill(atoi(argv[at]), SIGCONT) == 0);
    assert(onecopy_read(volume, 1000000, &page, NULL) == ONECOPY_STATUS_OUT_OF_RANGE);
    while (onecopy_connect(argv[1], NULL, &other) != ONECOPY_STATUS_OK) {
        assert(strstr(onecopy_last_error(), "cannot start a thread"));
        threads_left = ++limit;
    }
    assert(limit > 3);
    onecopy_client_free(other);
    onecopy_volume_free(volume);
    onecopy_client_free(client);
}
