"""After an upgrade from 0.2.0 with one server gone for good, the manual's steps must make every block readable.

Run as `SCRIPT BINARY OLD_BINARY`, with release 0.2.0.
Steps: three healthy servers are stopped for the upgrade, and the host of server 1 never comes back. Follow `blocks-uncompared` in
docs/operations.md: "If one is gone for good, start it on an empty directory or replace it. Its partners' blocks then count as
lost, until you release them with `onecopy recover NAME --restore-from K`." So declare it lost, replace it, wait for `remirror_after`,
and run that command for each server.
Must hold: every block can be read, since each is intact on a running server.
With `control` server 1 is started on an empty directory instead.
"""

from ops import *
import prelude

BLOCKS = 512
prelude.BIN = os.path.abspath(sys.argv[2])
init()
kept = [line for line in open("cluster.toml") if not line.startswith(("poll =", "remirror_after ="))]
open("cluster.toml", "w").write('poll = "0s"\nremirror_after = "5s"\n' + "".join(kept))
coordinators, servers = boot()
open("v.img", "wb").write(image(BLOCKS, 1))
oc("volume", "import", "v", "v.img", check=True)
stop(*coordinators), stop(*servers)
shutil.rmtree("server-1")

prelude.BIN = BIN
for k in range(3):
    start("coordinator", k)
start("server", 0), start("server", 2)
time.sleep(5)
show("declare-lost", 1, "--yes")
if sys.argv[-1] == "control":
    start("server", 1)
else:
    show("add-server", "127.0.0.4", "--replaces", 1)
    start("server", 3)
time.sleep(20)

for attempt in range(3):
    for k in (0, 2):
        show("recover", "v", "--restore-from", k, "--yes")
    if settle(10):
        break
    show("declare-lost", 1, "--yes", "--accept-data-loss", "--force")
print("status:", health())
salvaged = oc("volume", "export", "v", "-", "--salvage").stdout
lost = sum(salvaged[block * BLOCK :][:BLOCK] != stamp(1 << 32 | block) for block in range(BLOCKS))
verdict(lost == 0, f"{lost} of {BLOCKS} intact blocks cannot be read")
