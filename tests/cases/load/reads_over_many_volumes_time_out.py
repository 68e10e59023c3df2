"""With no fault, a burst of reads that takes a fraction of a second on one volume does not fail, or
take over 5 s, because it is spread over many volumes.

One node opens 1,024 volumes, a quarter of what a cluster may have, and queues 16 reads for each.
With `control` it opens the same volumes, and queues all 16,384 reads for the first.
"""

from program import *

VOLUMES, READS = 1024, 16384
SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include "onecopy.h"

static double now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}

static void must(OnecopyStatus status) {
    if (status) printf("set-up failed: %s\n", onecopy_last_error()), exit(2);
}

int main(int count, char **words) {
    static OnecopyQueue *queues[4096];
    int volumes = atoi(words[1]), used = atoi(words[2]), reads = atoi(words[3]), each = reads / used, failed = 0;
    OnecopyClient *client;
    must(onecopy_connect(getenv("ONECOPY_CLUSTER"), NULL, &client));
    for (int v = 0; v < volumes; v++) {
        OnecopyVolume *volume;
        char name[16];
        sprintf(name, "v%d", v);
        must(onecopy_volume_open(client, name, &volume));
        must(onecopy_volume_queue(volume, each, &queues[v]));
    }
    double began = now();
    for (int k = 0; k < each; k++)
        for (int v = 0; v < used; v++)
            must(onecopy_queue_submit(queues[v], &(OnecopyRequest){.operation = ONECOPY_READ, .block = 16 * k}));
    for (int v = 0; v < used; v++)
        for (int k = 0; k < each; k++) {
            OnecopyCompletion done;
            must(onecopy_queue_next(queues[v], 100000000, &done));
            failed += done.status != ONECOPY_STATUS_OK;
            onecopy_page_release(done.page);
        }
    double took = now() - began;
    printf("%d of %d reads failed, and all took %.2f s, with %.2f s of the node's CPU\n", failed, reads, took,
           (double)clock() / CLOCKS_PER_SEC);
    return failed || took > 5;
}
"""

small_cluster()
for number in range(VOLUMES):
    oc("volume", "create", f"v{number}", "--size", "8GiB", check=True)
code, said = run(build(SOURCE), VOLUMES, 1 if sys.argv[-1] == "control" else VOLUMES, READS, seconds=120)
print("the cluster is", health())
print(said or "the reads had not ended after 120 s")
sys.exit(0 if code == 0 else 1)
