/* Writes a block through a pool, then moves it between an engine's buffer and storage RAM.
 * Usage: tour CLUSTER_FILE VOLUME. It overwrites block 0. */
#include <onecopy.h>
#include <stdio.h>
#include <stdlib.h>

static void check(OnecopyStatus status) {
    if (status != ONECOPY_STATUS_OK) {
        fprintf(stderr, "error: %s\n", onecopy_last_error());
        exit(1);
    }
}

static void with_a_pool(const char *cluster, const char *name) {
    static char bytes[ONECOPY_BLOCK_SIZE] = "hello";
    OnecopyClient *client;
    OnecopyVolume *volume;
    OnecopyPage *page;

    check(onecopy_connect(cluster, NULL, &client));
    check(onecopy_volume_open(client, name, &volume));
    check(onecopy_write(volume, 0, bytes, NULL, NULL));
    check(onecopy_read(volume, 0, &page, NULL));
    printf("the pool read %s\n", (const char *)onecopy_page_bytes(page));
    onecopy_page_release(page);
    onecopy_volume_free(volume);
    onecopy_client_free(client);
}

static void with_my_own_buffer(const char *cluster, const char *name) {
    static char buffer[ONECOPY_BLOCK_SIZE];
    OnecopyEngineOptions options = {.access = ONECOPY_EXCLUSIVE};
    OnecopyEngine *engine;
    OnecopyAnswer answer;

    check(onecopy_engine_open(cluster, name, &options, &engine));
    check(onecopy_engine_take(engine, 0, buffer, &answer));
    onecopy_engine_evict(engine, answer.grant, buffer, false);
    check(onecopy_engine_take(engine, 0, buffer, &answer));
    /* A real engine asks this before each use of a buffer, and waits while it has lapsed. */
    if (onecopy_engine_lease(engine, NULL) == ONECOPY_LEASE_LIVE)
        printf("the engine took %s from %s\n", buffer,
               answer.source == ONECOPY_SOURCE_RAM ? "storage RAM" : "flash");
    check(onecopy_engine_detach(engine));
    onecopy_engine_free(engine);
}

int main(int argc, char **argv) {
    if (argc != 3 || onecopy_abi_version() != ONECOPY_ABI_VERSION) {
        fprintf(stderr, "usage: tour CLUSTER_FILE VOLUME, with the library of its header\n");
        return 2;
    }
    with_a_pool(argv[1], argv[2]);
    with_my_own_buffer(argv[1], argv[2]);
    return 0;
}
