"""One client has a queue for each of 128 event loops, and each loop adds its queue's descriptor to its own epoll set.

Steps: make 128 queues; for each take onecopy_queue_descriptor and add it to a new epoll set. Then, on a second
client, take the descriptors of 600 queues and add them to nothing.
Must hold: every call succeeds. onecopy.h: "A descriptor for poll(2) or epoll", and no limit on queues is documented.
"""

from program import *

SOURCE = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include "onecopy.h"
static int usable(int wanted, int watch) {
  OnecopyClient *client;
  OnecopyVolume *volume;
  if (onecopy_connect(getenv("ONECOPY_CLUSTER"), 0, &client) || onecopy_volume_open(client, "v", &volume)) exit(2);
  for (int made = 0; made < wanted; made++) {
    OnecopyQueue *queue;
    int descriptor;
    struct epoll_event event = {.events = EPOLLIN};
    if (onecopy_volume_queue(volume, 8, &queue) || onecopy_queue_descriptor(queue, &descriptor))
      return printf("queue %d: %s\n", made + 1, onecopy_last_error()), made;
    if (watch && epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, descriptor, &event))
      return printf("queue %d: epoll_ctl: %s\n", made + 1, strerror(errno)), made;
  }
  return wanted;
}
int main(void) {
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){4096, 4096});
  int watched = usable(128, 1), unwatched = usable(600, 0);
  printf("%d of 128 descriptors went into epoll sets, and %d of 600 queues got a descriptor\n", watched, unwatched);
  return watched < 128 || unwatched < 600;
}
"""
small_cluster()
oc("volume", "create", "v", "--size", "1MiB", check=True)
code, text = run(build(SOURCE))
print(text)
sys.exit(code != 0)
