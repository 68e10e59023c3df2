"""While one server is cut from the coordinators alone, reads and writes succeed within 5 s, also in
a volume that is made or grown meanwhile, and an engine can attach.

Server 0 loses its links to the three coordinators. All else is well, and its mirrors are in sync.
A volume is then grown and another made. A node writes 16 stripes of the old blocks, of the added
ones and of the new volume, with a timeout of 12 s, and an engine attaches a third volume.
With `control` no link is cut.
"""

from kit import *

import re
from concurrent.futures import ThreadPoolExecutor

GROUP, OLD_BLOCKS, STRIPES = 6000, 1024, 16

init()
text = "".join(line for line in open("cluster.toml") if not line.startswith("poll ="))
open("cluster.toml", "w").write('poll = "0s"\n' + text)
ports = re.findall(r'\[\[coordinator\]\][^[]*?address = "[^"]*:(\d+)"', text)
for k in range(3):
    start("coordinator", k)
    start("server", k, **({"group": GROUP} if k == 0 else {}))
oc("status", "--wait", "30s", check=True)
for name in ("old", "engines"):
    oc("volume", "create", name, "--size", f"{OLD_BLOCKS * 8}KiB", check=True)
node = Node("old", timeout_s=12)

if sys.argv[-1] != "control":
    nft(f"""table inet cut {{ chain out {{ type filter hook output priority 0;
        meta skgid {GROUP} tcp dport {{ {", ".join(set(ports))} }} drop; }}; }}""")
time.sleep(10)


def write_stripes(what: str, node: Node, first: int) -> int:
    def is_bad(stripe: int) -> bool:
        began = time.monotonic()
        return not node.write(first + 16 * stripe, stamp(1)) or time.monotonic() - began > 5

    bad = sum(ThreadPoolExecutor(STRIPES).map(is_bad, range(STRIPES)))
    print(f"{what}: {bad} of {STRIPES} writes failed or took over 5 s")
    return bad


bad = write_stripes("before any change", node, 0)
oc("volume", "resize", "old", "--size", f"{2 * OLD_BLOCKS * 8}KiB", check=True)
oc("volume", "create", "new", "--size", "8MiB", check=True)
bad += write_stripes("old blocks", node, 0)
bad += write_stripes("added blocks", node, OLD_BLOCKS)
bad += write_stripes("a new volume", Node("new", timeout_s=12), 0)
if node.lib.onecopy_engine_open(os.environb[b"ONECOPY_CLUSTER"], b"engines", None, c.byref(c.c_void_p())):
    print("the engine could not attach:", node.error())
    bad += 1
print("the cluster is", health())
print(f"{bad} of {4 * STRIPES + 1} calls failed or took over 5 s")
sys.exit(1 if bad else 0)
