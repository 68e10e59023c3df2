/* A standby that settles when it is told to. Usage: standby CLUSTER_FILE VOLUME pool|engine.
 * It says "ready" after each step, and takes the next after a line of input. */
#include <assert.h>
#include <onecopy.h>
#include <stdio.h>
#include <string.h>

#define OK(call) assert((call) == ONECOPY_STATUS_OK)

static OnecopyVolume *volume;
static OnecopyEngine *engine;

static void settle(void) { OK(engine ? onecopy_engine_settle(engine) : onecopy_settle(volume)); }

static void expect_unwritten(void) {
    static char buffer[ONECOPY_BLOCK_SIZE];
    OnecopyAnswer answer;
    OnecopyPage *page = NULL;

    for (uint64_t block = 0; block < 96; block++) {
        OK(engine ? onecopy_engine_take(engine, block, buffer, &answer)
                  : onecopy_read(volume, block, &page, &answer));
        onecopy_page_release(page);
        assert(answer.version == 0);
    }
}

static void pause_for_the_test(void) {
    puts("ready");
    fflush(stdout);
    assert(getchar() == '\n');
}

int main(int argc, char **argv) {
    OnecopyEngineOptions options = {.access = ONECOPY_SHARED};
    OnecopyClient *client = NULL;

    assert(argc == 4);
    assert(onecopy_settle(NULL) == ONECOPY_STATUS_INVALID);
    assert(onecopy_engine_settle(NULL) == ONECOPY_STATUS_INVALID);
    if (!strcmp(argv[3], "engine")) {
        OK(onecopy_engine_open(argv[1], argv[2], &options, &engine));
    } else {
        OK(onecopy_connect(argv[1], NULL, &client));
        OK(onecopy_volume_open(client, argv[2], &volume));
    }
    /* So that it is connected to every server before the writer is. */
    settle();
    pause_for_the_test();
    settle();
    expect_unwritten();
    pause_for_the_test();
    expect_unwritten();
    onecopy_engine_free(engine);
    onecopy_volume_free(volume);
    onecopy_client_free(client);
    return 0;
}
