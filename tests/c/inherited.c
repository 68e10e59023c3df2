/* What a forked child may do with its parent's handles. Usage: inherited CLUSTER_FILE VOLUME. */
#define _GNU_SOURCE
#include <assert.h>
#include <onecopy.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#define OK(call) assert((call) == ONECOPY_STATUS_OK)
#define REFUSED(call) \
    assert((call) == ONECOPY_STATUS_CLOSED && strstr(onecopy_last_error(), "forked"))

enum { CACHED, HELD, BUSY, CHILDS, FORKS = 60 };

static char **arguments, bytes[ONECOPY_BLOCK_SIZE] = "parent", buffer[ONECOPY_BLOCK_SIZE];
static OnecopyClient *client;
static OnecopyVolume *volume;
static OnecopyEngine *engine;
static OnecopyQueue *queue;
static OnecopyPage *page;
static OnecopyAnswer taken;
static atomic_bool stop;
static const OnecopyRequest request = {.tag = 7, .operation = ONECOPY_SCAN, .block = 99};

static void on_recall(void *context, uint64_t block, uint64_t grant) {
    (void)context, (void)block, (void)grant;
}

/* Keeps the library's locks busy, so that some forks happen while they are held. */
static void *work(void *unused) {
    OnecopyWriteOptions evict = {.placement = ONECOPY_EVICT};
    OnecopyPage *read;
    while (!stop) {
        OK(onecopy_write(volume, BUSY, bytes, &evict, NULL));
        for (int round = 0; round < 20; round++) {
            OK(onecopy_scan(volume, BUSY, &read, NULL));
            onecopy_page_release(read);
        }
    }
    return unused;
}

static int connections(void) {
    int count = 0, domain;
    socklen_t size = sizeof domain;
    for (int descriptor = 3; descriptor < 1024; descriptor++)
        count += !getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &size) && domain != AF_UNIX;
    return count;
}

static void try_every_call(void) {
    OnecopyVolume *other;
    OnecopyQueue *another;
    OnecopyPage *read;
    OnecopyCompletion done;
    int descriptor;
    REFUSED(onecopy_read(volume, CACHED, &read, NULL));
    REFUSED(onecopy_scan(volume, CACHED, &read, NULL));
    REFUSED(onecopy_write(volume, CACHED, buffer, NULL, NULL));
    REFUSED(onecopy_discard(volume, CACHED, CACHED + 1));
    REFUSED(onecopy_evict(volume, CACHED));
    REFUSED(onecopy_volume_open(client, arguments[2], &other));
    REFUSED(onecopy_volume_queue(volume, 1, &another));
    REFUSED(onecopy_queue_submit(queue, &request));
    REFUSED(onecopy_queue_next(queue, 1000, &done));
    REFUSED(onecopy_queue_descriptor(queue, &descriptor));
    REFUSED(onecopy_engine_take(engine, HELD, buffer, NULL));
    REFUSED(onecopy_engine_claim(engine, HELD, NULL));
    REFUSED(onecopy_engine_read_uncached(engine, HELD, buffer, NULL));
    REFUSED(onecopy_engine_write(engine, HELD, buffer, NULL, NULL));
    REFUSED(onecopy_engine_discard(engine, HELD, HELD + 1));
    REFUSED(onecopy_engine_queue(engine, 1, &another));
    REFUSED(onecopy_engine_detach(engine));
    assert(!onecopy_engine_holds(engine, taken.grant) && !onecopy_engine_release(engine, taken.grant));
    assert(!onecopy_engine_evict(engine, taken.grant, buffer, false));
    assert(onecopy_engine_lease(engine, NULL) == ONECOPY_LEASE_ENDED);
    assert(!onecopy_volume_blocks(volume) && !onecopy_engine_blocks(engine));
    assert(!onecopy_page_bytes(page));
}

static void free_every_handle(void) {
    onecopy_page_release(page);
    onecopy_queue_free(queue);
    onecopy_engine_free(engine);
    onecopy_volume_free(volume);
    onecopy_client_free(client);
}

static void connect_anew(int round) {
    OnecopyClient *own;
    OnecopyVolume *opened;
    OK(onecopy_connect(arguments[1], NULL, &own));
    OK(onecopy_volume_open(own, arguments[2], &opened));
    memset(buffer, round, sizeof buffer);
    OK(onecopy_write(opened, CHILDS, buffer, NULL, NULL));
    onecopy_volume_free(opened);
    onecopy_client_free(own);
}

static void check_parent(int round) {
    OnecopyCompletion done;
    OnecopyPage *read;
    struct pollfd ready = {.events = POLLIN};
    OK(onecopy_queue_descriptor(queue, &ready.fd));
    while (onecopy_queue_next(queue, 0, &done) == ONECOPY_STATUS_EMPTY) poll(&ready, 1, -1);
    assert(done.tag == request.tag && done.status == ONECOPY_STATUS_OK);
    onecopy_page_release(done.page);
    OK(onecopy_read(volume, CHILDS, &read, NULL));
    assert(*(const char *)onecopy_page_bytes(read) == round);
    onecopy_page_release(read);
    OK(onecopy_read(volume, CACHED, &read, NULL));
    assert(!memcmp(onecopy_page_bytes(read), bytes, sizeof bytes));
    onecopy_page_release(read);
}

int main(int argc, char **argv) {
    OnecopyEngineOptions shared = {.access = ONECOPY_SHARED, .on_recall = on_recall};
    pthread_t workers[3];
    int before = connections(), status;
    assert(argc == 3);
    arguments = argv;
    OK(onecopy_connect(argv[1], NULL, &client));
    OK(onecopy_volume_open(client, argv[2], &volume));
    OK(onecopy_volume_queue(volume, 4, &queue));
    OK(onecopy_engine_open(argv[1], argv[2], &shared, &engine));
    OK(onecopy_write(volume, CACHED, bytes, NULL, NULL));
    OK(onecopy_read(volume, CACHED, &page, NULL));
    while (!taken.grant) OK(onecopy_engine_take(engine, HELD, buffer, &taken));
    for (int i = 0; i < 3; i++) pthread_create(&workers[i], NULL, work, NULL);

    for (int round = 1; round <= FORKS; round++) {
        OK(onecopy_queue_submit(queue, &request));
        assert(connections() > before);
        if (fork() == 0) {
            alarm(90);
            assert(connections() == before);
            try_every_call();
            if (round % 3 == 0) free_every_handle();
            connect_anew(round);
            if (round % 3 == 1) free_every_handle();
            exit(0);
        }
        assert(wait(&status) > 0 && status == 0);
        check_parent(round);
    }
    stop = true;
    for (int i = 0; i < 3; i++) pthread_join(workers[i], NULL);
    assert(onecopy_engine_release(engine, taken.grant));
    free_every_handle();
}
