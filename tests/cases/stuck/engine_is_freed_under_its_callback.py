"""Freeing an engine must not crash its host while `on_recall` hands a grant back to it.

Steps: an engine with shared access takes blocks that another node keeps writing. Its `on_recall` spends 200 us on the buffer,
and then calls `onecopy_engine_release`. The main thread calls `onecopy_engine_free`. The allocator overwrites what is freed.
Must hold: E6, and onecopy.h, where the free is the only way to end the callbacks.
With `control` the callback does not call the engine.
"""

from program import *

SOURCE = r"""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include "onecopy.h"
static OnecopyEngine *engine;
static OnecopyVolume *volume;
static int calls_engine;
static void on_recall(void *context, uint64_t block, uint64_t grant) {
  usleep(200);
  if (calls_engine) onecopy_engine_release(engine, grant);
}
int main(int argc, char **argv) {
  static char bytes[8192];
  char *file = getenv("ONECOPY_CLUSTER");
  OnecopyClient *client;
  calls_engine = atoi(argv[1]);
  if (onecopy_connect(file, 0, &client) || onecopy_volume_open(client, "db", &volume)) return 2;
  if (onecopy_engine_open(file, "db", &(OnecopyEngineOptions){.access = ONECOPY_SHARED, .on_recall = on_recall}, &engine)) return 2;
  for (int block = 0; block < 256; block++) if (onecopy_engine_write(engine, block, bytes, 0, 0)) return 2;
  alarm(5);  // The writes above take as long as the disk does.
  if (onecopy_discard(volume, 0, 256)) return 2;
  onecopy_engine_free(engine);
  onecopy_volume_free(volume);
  onecopy_client_free(client);
}
"""
small_cluster()
oc("volume", "create", "db", "--size", "8MiB", check=True)
program = build(SOURCE)
failures = 0
for extra in ([], ["MALLOC_PERTURB_=165"]):
    ends = [run("env", *extra, program, int(sys.argv[-1] != "control")) for _ in range(20)]
    bad = [end for end in ends if end[0] != 0]
    print(f"{len(bad)} of {len(ends)} hosts crashed or hung in onecopy_engine_free {extra}: {bad[:1]}")
    failures += len(bad)
sys.exit(1 if failures else 0)
