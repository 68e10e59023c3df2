"""A shrink must end though other volumes change meanwhile.

Steps: a volume with 64 MiB of data is shrunk to 1 MiB, on a cluster of 2,048 shards. Meanwhile two scripts change
another volume as fast as they can. A database works on a third. Nothing fails.
Must hold: "A shrink takes as long as there are written blocks past the new end, and then one lease" (docs/commands.md). So it ends
within 60 s, which is several times what it takes alone.
With `attached` no other volume changes. The shrink is interrupted, an engine attaches, and the same command is run again, as
`shrink-unfinished` in docs/operations.md says. It must end, or else the attach be refused.
With `control` no other volume changes, and no engine attaches.
"""

import ctypes
from storerig import *

BLOCKS, LIMIT_S, IS_CONTROL = 8192, 60, sys.argv[-1] == "control"
cluster = Cluster(3, threads=1, shards=2048)
cluster.boot(["v", "busy"])
cluster.load("write", 0, BLOCKS)
cluster.begin("mix", 0, BLOCKS, volume="busy", threads=4)


def shrink():
    CHILDREN.append(subprocess.Popen([BINARY, "volume", "resize", "v", "--size", "1MiB", "--yes"], stderr=sys.stdout))
    return CHILDREN[-1]


def is_shrinking():
    return '"shrinking":true' in cluster.run("volume", "list", "--json").stdout.replace(" ", "")


if "attached" in sys.argv:
    command = shrink()
    if not wait_for(is_shrinking, 10, gap=0):
        sys.exit("set-up failed: the shrink did not begin")
    command.kill()
    if not IS_CONTROL:
        library, engine = ctypes.CDLL(str(BINARY.with_name("libonecopy.so"))), ctypes.c_void_p()
        exclusive = struct.pack("QI4xQI4xQQ", 8 * MIB, 20_000, 0, 0, 0, 0)
        print(
            "the attach gives", library.onecopy_engine_open(bytes(cluster.file), b"v", exclusive, ctypes.byref(engine))
        )

if not IS_CONTROL and "attached" not in sys.argv:
    cluster.run("volume", "create", "other", "--size", "1GiB")
    loop = 'while :; do "$0" volume victim-cache other on; done'
    CHILDREN.extend(subprocess.Popen(["sh", "-c", loop, BINARY], stdout=subprocess.DEVNULL) for _ in range(2))
began, command = time.monotonic(), shrink()
wait_for(lambda: command.poll() is not None, LIMIT_S)
outcome = "still runs" if command.poll() is None else f"exits {command.returncode}"
verdict(
    command.poll() == 0 and not is_shrinking(),
    f"the shrink {outcome} after {time.monotonic() - began:.0f} s: {cluster.health()}",
)
