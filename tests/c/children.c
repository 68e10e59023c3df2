/* Children that each connect anew are nodes of their own. Usage: children CLUSTER_FILE VOLUME. */
#define _POSIX_C_SOURCE 200809L
#include <assert.h>
#include <onecopy.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define OK(call) assert((call) == ONECOPY_STATUS_OK)

enum { CHILDREN = 5 };

static OnecopyVolume *open_volume(char **argv) {
    OnecopyClient *client;
    OnecopyVolume *volume;
    OK(onecopy_connect(argv[1], NULL, &client));
    OK(onecopy_volume_open(client, argv[2], &volume));
    onecopy_client_free(client);
    return volume;
}

int main(int argc, char **argv) {
    static char bytes[ONECOPY_BLOCK_SIZE];
    assert(argc == 3);
    onecopy_volume_free(open_volume(argv));

    /* Neighbouring blocks share a shard, which takes a write under a used number for a retry. */
    for (int block = 0; block < CHILDREN; block++) {
        int status;
        if (fork() == 0) {
            OnecopyVolume *volume = open_volume(argv);
            memset(bytes, 'a' + block, sizeof bytes);
            OK(onecopy_write(volume, block, bytes, NULL, NULL));
            onecopy_volume_free(volume);
            exit(0);
        }
        assert(wait(&status) > 0 && status == 0);
    }

    OnecopyVolume *volume = open_volume(argv);
    for (int block = 0; block < CHILDREN; block++) {
        OnecopyPage *page;
        memset(bytes, 'a' + block, sizeof bytes);
        OK(onecopy_read(volume, block, &page, NULL));
        assert(!memcmp(onecopy_page_bytes(page), bytes, sizeof bytes));
        onecopy_page_release(page);
    }
    onecopy_volume_free(volume);
}
