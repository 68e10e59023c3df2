/* Calls from threads that are ending, or have been cancelled. Usage: threads CLUSTER_FILE VOLUME MODE */
#define _GNU_SOURCE
#include <assert.h>
#include <onecopy.h>
#include <pthread.h>
#include <string.h>

#define OK(call) assert((call) == ONECOPY_STATUS_OK)

static char **words, block[ONECOPY_BLOCK_SIZE];
static pthread_key_t key;
static int rounds;

static void use_everything(void *unused) {
    OnecopyClient *client;
    OnecopyVolume *volume;
    OnecopyEngine *engine;
    OnecopyQueue *queue;
    OnecopyCompletion done;
    OnecopyAnswer answer;
    (void)unused;
    OK(onecopy_connect(words[1], NULL, &client));
    OK(onecopy_volume_open(client, words[2], &volume));
    OK(onecopy_write(volume, 1, block, NULL, NULL));
    onecopy_evict(volume, 1);
    OK(onecopy_volume_queue(volume, 1, &queue));
    assert(onecopy_queue_next(queue, 1000, &done) == ONECOPY_STATUS_EMPTY);
    OK(onecopy_queue_submit(queue, &(OnecopyRequest){.operation = ONECOPY_WRITE, .bytes = block}));
    onecopy_client_free(client);
    onecopy_volume_free(volume);
    onecopy_queue_free(queue);

    OK(onecopy_engine_open(words[1], words[2], NULL, &engine));
    OK(onecopy_engine_take(engine, 1, block, &answer));
    onecopy_engine_evict(engine, answer.grant, block, false);
    OK(onecopy_engine_detach(engine));
    onecopy_engine_free(engine);
    rounds++;
}

static void *work(void *unused) {
    use_everything(unused);
    if (strcmp(words[3], "ending") == 0) {
        pthread_key_create(&key, use_everything);
        pthread_setspecific(key, block);
    } else {
        pthread_cancel(pthread_self());
        use_everything(unused);
        pthread_testcancel();
        assert(!"it stays cancelled");
    }
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t worker;
    assert(argc == 4);
    words = argv;
    pthread_create(&worker, NULL, work, NULL);
    pthread_join(worker, NULL);
    assert(rounds == 2);
}
