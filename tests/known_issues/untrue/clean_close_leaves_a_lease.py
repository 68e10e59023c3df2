"""A node is closed cleanly while reads are in flight. Another node then writes those blocks.

Steps: a node submits 64 reads to a queue, sends them, and frees the queue, the volume and the client. A second node
writes the 64 blocks, and its slowest write is timed. This is done 10 times. The control collects the reads first.
Must hold: no write waits for a lease. docs/library.md says of a closing node: "It gives its blocks up at once", and
only one that "dies or freezes" costs a write a lease.
"""

from program import *

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include "onecopy.h"
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
static OnecopyVolume *open_volume(void) {
  OnecopyClient *client;
  OnecopyVolume *volume;
  if (onecopy_connect(getenv("ONECOPY_CLUSTER"), 0, &client) || onecopy_volume_open(client, "v", &volume) || onecopy_settle(volume)) exit(2);
  onecopy_client_free(client);
  return volume;
}
int main(int count, char **words) {
  static char bytes[ONECOPY_BLOCK_SIZE] = {1};
  OnecopyVolume *writer = open_volume(), *reader = open_volume();
  OnecopyQueue *queue;
  OnecopyCompletion done;
  double slowest = 0;
  onecopy_volume_queue(reader, 64, &queue);
  for (int i = 0; i < 64; i++) onecopy_queue_submit(queue, &(OnecopyRequest){.operation = ONECOPY_READ, .block = 16 * i});
  for (int i = 0; i < 64 * atoi(words[1]); i++) onecopy_queue_next(queue, 1000000, &done), onecopy_page_release(done.page);
  onecopy_queue_free(queue);
  onecopy_volume_free(reader);
  for (int i = 0; i < 64; i++) {
    double began = now();
    if (onecopy_write(writer, 16 * i, bytes, &(OnecopyWriteOptions){.placement = ONECOPY_EVICT}, 0)) return 2;
    if (now() - began > slowest) slowest = now() - began;
  }
  onecopy_volume_free(writer);
  printf("%.0f", slowest);
}
"""
small_cluster()
oc("volume", "create", "v", "--size", "1GiB", check=True)
program = build(SOURCE)
control, waits = ([int(run(program, collects)[1]) for _ in range(10)] for collects in (1, 0))
print("slowest write in ms, control:", control, "with reads in flight:", waits)
bad = sum(wait > 700 for wait in waits)
print(
    f"{bad} of 10 clean closes made a write wait for a lease, against {sum(wait > 700 for wait in control)} of 10 in the control"
)
sys.exit(bad > 0)
