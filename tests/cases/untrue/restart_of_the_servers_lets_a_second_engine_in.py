"""An exclusive open is refused while the attached engine runs and has not been silent for 3 s, also when the servers have just restarted.

One engine holds the volume. All the servers are stopped for a second, up to 24 times. As they return, a second engine starts and opens
the volume, without asking to take over. With `control` it starts a second later."""

from program import *

engine = build(r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include "onecopy.h"
int main(void) {
    OnecopyEngine *engine;
    if (onecopy_engine_open(getenv("ONECOPY_CLUSTER"), "db", NULL, &engine)) return 1;
    puts("attached"), fflush(stdout);
    while (onecopy_engine_lease(engine, NULL) != ONECOPY_LEASE_ENDED) usleep(10000);
}""")
_, servers = small_cluster()
oc("volume", "create", "db", "--size", "8MiB", check=True)
first = spawn("first", engine, stdout=subprocess.PIPE)
assert first.stdout.readline() == b"attached\n"

restarts = 0
while restarts < 24 and first.poll() is None:
    restarts += 1
    stop(*servers)
    time.sleep(1 + restarts / 97)
    servers = [start("server", k) for k in range(3)]
    while any(open(f"server-{k}.log").read().count("listens on") <= restarts for k in range(3)):
        time.sleep(0.002)
    time.sleep(sys.argv[-1] == "control")
    spawn("second", engine)
    assert settle(30)
    time.sleep(0.5)
kept = first.poll() is None
print(f"the running engine {'kept its volume through' if kept else 'was superseded after'} {restarts} restarts")
sys.exit(not kept)
