/* Every call that the tour leaves out, and bad input. Usage: calls CLUSTER_FILE VOLUME. */
#define _POSIX_C_SOURCE 200809L
#include <assert.h>
#include <onecopy.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <string.h>

#define OK(call) assert((call) == ONECOPY_STATUS_OK)
#define FAILS(call, status, text) \
    assert((call) == ONECOPY_STATUS_##status && strstr(onecopy_last_error(), text))

static char bytes[ONECOPY_BLOCK_SIZE] = "one", buffer[ONECOPY_BLOCK_SIZE];
static uint64_t recalled;
static atomic_bool has_collided;

static void on_recall(void *told, uint64_t block, uint64_t grant) {
    assert(block == 1);
    recalled = grant;
    sem_post(told);
}

static OnecopyCompletion next(OnecopyQueue *queue) {
    struct pollfd ready = {.events = POLLIN};
    OnecopyCompletion done;
    OK(onecopy_queue_descriptor(queue, &ready.fd));
    while (onecopy_queue_next(queue, 0, &done) == ONECOPY_STATUS_EMPTY) poll(&ready, 1, -1);
    return done;
}

static void *wait_on(void *queue) {
    OnecopyCompletion done;
    while (!has_collided) {
        OnecopyStatus status = onecopy_queue_next(queue, 1000, &done);
        if (status == ONECOPY_STATUS_EMPTY) continue;
        FAILS(status, INVALID, "another thread");
        has_collided = true;
    }
    return NULL;
}

static void use_from_two_threads(OnecopyQueue *queue) {
    pthread_t other;
    has_collided = false;
    pthread_create(&other, NULL, wait_on, queue);
    wait_on(queue);
    pthread_join(other, NULL);
}

static OnecopyCompletion run(OnecopyQueue *queue, OnecopyRequest request) {
    OK(onecopy_queue_submit(queue, &request));
    return next(queue);
}

static void discard_conditionally(OnecopyQueue *queue) {
    OnecopyRequest write = {.operation = ONECOPY_WRITE, .block = 10, .bytes = bytes};
    OnecopyRequest scan = {.operation = ONECOPY_SCAN, .block = 10};
    OnecopyRequest discard = {.operation = ONECOPY_DISCARD, .block = 10, .options.conditional = true};
    OnecopyCompletion done;

    discard.options.version = run(queue, write).answer.version;
    OK(run(queue, write).status);
    FAILS(run(queue, discard).status, CONFLICT, "version");
    done = run(queue, scan);
    assert(!memcmp(onecopy_page_bytes(done.page), bytes, sizeof bytes));
    onecopy_page_release(done.page);
    discard.options.version = done.answer.version;
    OK(run(queue, discard).status);
    done = run(queue, scan);
    assert(!*(const char *)onecopy_page_bytes(done.page));
    onecopy_page_release(done.page);
}

static void use_queue(OnecopyQueue *queue) {
    OnecopyRequest write = {.tag = 1, .operation = ONECOPY_WRITE, .block = 9, .bytes = bytes};
    OnecopyRequest read = {.tag = 2, .operation = ONECOPY_READ, .block = 9};
    OnecopyCompletion done;

    FAILS(onecopy_queue_submit(queue, &(OnecopyRequest){.operation = 99}), INVALID, "operation");
    use_from_two_threads(queue);
    OK(onecopy_queue_submit(queue, &write));
    FAILS(onecopy_queue_submit(queue, &read), QUEUE_FULL, "full");
    done = next(queue);
    assert(done.tag == 1 && done.status == ONECOPY_STATUS_OK && !done.page);
    OK(onecopy_queue_submit(queue, &read));
    done = next(queue);
    assert(done.tag == 2 && !memcmp(onecopy_page_bytes(done.page), bytes, sizeof bytes));
    onecopy_page_release(done.page);
    discard_conditionally(queue);
    read.block = UINT64_MAX;
    OK(onecopy_queue_submit(queue, &read));
    FAILS(next(queue).status, OUT_OF_RANGE, "out of range");
    assert(onecopy_queue_next(queue, 100, &done) == ONECOPY_STATUS_EMPTY);
    onecopy_queue_free(queue);
}

/* Adds one to the first byte, unless it has reached the limit in `context`. */
static int add_up_to(void *context, void *bytes) { return ++*(char *)bytes <= *(char *)context; }

static void updates(OnecopyVolume *volume) {
    OnecopyAnswer answers[3];
    OnecopyPage *page;
    char limit = 2;

    for (int i = 0; i < 3; i++) OK(onecopy_update(volume, 30, add_up_to, &limit, &answers[i]));
    assert(answers[0].version < answers[1].version && answers[1].version == answers[2].version);
    OK(onecopy_read(volume, 30, &page, NULL));
    assert(*(const char *)onecopy_page_bytes(page) == limit);
    onecopy_page_release(page);
    FAILS(onecopy_update(volume, 30, NULL, NULL, NULL), INVALID, "`change` is null");
    FAILS(onecopy_update(volume, 128, add_up_to, &limit, NULL), OUT_OF_RANGE, "128 blocks");
}

/* With no time, only a hit succeeds, and a write is surely not sent. */
static void use_timeouts(OnecopyVolume *volume) {
    OnecopyRequest write = {.operation = ONECOPY_WRITE, .block = 20, .bytes = bytes};
    OnecopyVolume *hurried;
    OnecopyQueue *queue;
    OnecopyPage *page;

    OK(onecopy_volume_with_timeout(volume, 0, &hurried));
    FAILS(onecopy_write(hurried, 20, bytes, NULL, NULL), UNAVAILABLE, "in time");
    OK(onecopy_volume_queue(hurried, 1, &queue));
    onecopy_volume_free(hurried);
    OK(onecopy_queue_submit(queue, &write));
    FAILS(next(queue).status, UNAVAILABLE, "in time");
    OK(onecopy_scan(volume, 20, &page, NULL));
    assert(!strcmp(onecopy_page_bytes(page), ""));
    onecopy_page_release(page);
    OK(onecopy_queue_submit_within(queue, &write, UINT64_MAX));
    OK(next(queue).status);
    onecopy_queue_free(queue);
}

static void use_pool(OnecopyVolume *volume) {
    OnecopyWriteOptions if_new = {.conditional = true};
    OnecopyAnswer written, read;
    OnecopyQueue *queue;
    OnecopyPage *page;

    assert(onecopy_volume_blocks(volume) == 128);
    OK(onecopy_write(volume, 1, bytes, &if_new, &written));
    FAILS(onecopy_write(volume, 1, bytes, &if_new, NULL), CONFLICT, "has changed");
    FAILS(onecopy_write(volume, 1, NULL, NULL, NULL), INVALID, "`bytes` is null");
    FAILS(onecopy_write(volume, 1, bytes, &(OnecopyWriteOptions){.placement = 7}, NULL), INVALID, "7");
    FAILS(onecopy_read(NULL, 1, &page, NULL), INVALID, "`volume` is null");
    updates(volume);
    OK(onecopy_evict(volume, 1));
    OK(onecopy_scan(volume, 1, &page, &read));
    assert(read.version == written.version && read.source != ONECOPY_SOURCE_LOCAL);
    OK(onecopy_discard(volume, 0, 2));
    assert(!strcmp(onecopy_page_bytes(page), "one"));
    onecopy_page_release(page);
    FAILS(onecopy_volume_queue(volume, 0, &queue), INVALID, "depth");
    OK(onecopy_volume_queue(volume, 1, &queue));
    use_queue(queue);
}

static void share(const char *cluster, const char *name, OnecopyVolume *volume) {
    sem_t told;
    OnecopyEngineOptions options = {.access = ONECOPY_SHARED, .on_recall = on_recall, .context = &told};
    OnecopyEngine *engine, *hurried;
    OnecopyAnswer answer;

    sem_init(&told, 0, 0);
    OK(onecopy_engine_open(cluster, name, &options, &engine));
    OK(onecopy_engine_with_timeout(engine, 0, &hurried));
    FAILS(onecopy_engine_claim(hurried, 1, NULL), UNAVAILABLE, "in time");
    onecopy_engine_free(hurried);
    do OK(onecopy_engine_claim(engine, 1, &answer));
    while (!onecopy_engine_holds(engine, answer.grant));
    OK(onecopy_write(volume, 1, bytes, NULL, NULL));
    sem_wait(&told);
    assert(recalled == answer.grant && !onecopy_engine_holds(engine, recalled));
    assert(!onecopy_engine_release(engine, recalled) && !onecopy_engine_evict(engine, 0, bytes, true));
    onecopy_engine_free(engine);
}

static void attach(const char *cluster, const char *name) {
    OnecopyEngineOptions take_over = {.access = ONECOPY_TAKE_OVER, .node.label = "second"};
    OnecopyEngine *first, *second;
    OnecopyQueue *queue;

    OK(onecopy_engine_open(cluster, name, NULL, &first));
    assert(onecopy_engine_blocks(first) == 128);
    OK(onecopy_engine_queue(first, 1, &queue));
    use_queue(queue);
    FAILS(onecopy_engine_open(cluster, name, NULL, &second), ATTACHED, "take over");
    OK(onecopy_engine_open(cluster, name, &take_over, &second));
    FAILS(onecopy_engine_write(first, 1, bytes, NULL, NULL), SUPERSEDED, "taken the volume");
    assert(onecopy_engine_lease(first, NULL) == ONECOPY_LEASE_ENDED);
    OK(onecopy_engine_read_uncached(second, 1, buffer, NULL));
    assert(!strcmp(buffer, "one"));
    OK(onecopy_engine_discard(second, 1, 2));
    OK(onecopy_engine_take(second, 1, buffer, NULL));
    assert(!buffer[0]);
    onecopy_engine_free(first);
    onecopy_engine_free(second);
}

int main(int argc, char **argv) {
    OnecopyClient *client;
    OnecopyVolume *volume;

    assert(argc == 3);
    FAILS(onecopy_connect("no-such-file", NULL, &client), INVALID, "no-such-file");
    FAILS(onecopy_connect("\xff", NULL, &client), INVALID, "UTF-8");
    OK(onecopy_connect(argv[1], &(OnecopyOptions){.cache_bytes = 1 << 20}, &client));
    FAILS(onecopy_volume_open(client, "other", &volume), UNKNOWN_VOLUME, "other");
    OK(onecopy_volume_open(client, argv[2], &volume));
    onecopy_client_free(client);
    use_pool(volume);
    use_timeouts(volume);
    share(argv[1], argv[2], volume);
    attach(argv[1], argv[2]);
    FAILS(onecopy_discard(volume, 0, 1), ATTACHED, "attached");
    onecopy_volume_free(volume);
    onecopy_volume_free(NULL);
    return 0;
}
