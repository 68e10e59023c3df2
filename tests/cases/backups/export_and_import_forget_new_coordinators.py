"""A running export or import fails at its last step, once the coordinators that it began with have been replaced.

The command feeds or reads a slow pipe. The coordinators are replaced one at a time, as the manual says, and each old
one is stopped afterwards. The command's node follows them and moves every block, and then all its work is thrown away.
Must hold (M6; coordinators, "Running processes learn the addresses by themselves"): it exits 0.
The control replaces only two of the three.
Usage: SCRIPT BINARY export|import [control]
"""

from blocks import *

BLOCKS, IS_EXPORT = 4096, sys.argv[2] == "export"
signal.alarm(115)
cluster = Cluster(2)
cluster.boot(size=f"{BLOCKS * BLOCK}B")
fill("v", range(BLOCKS), 1)
if IS_EXPORT:
    command = prelude.spawn("command", BINARY, "volume", "export", "v", "-", stdout=subprocess.PIPE)
    command.stdout.read(MIB)
else:
    cluster.run("volume", "export", "v", "backup")
    image = Path("backup").read_bytes()
    command = prelude.spawn("command", BINARY, "volume", "import", "new", "-", stdin=subprocess.PIPE)
    command.stdin.write(image[: 16 * MIB])

for old in range(2 if IS_CONTROL else 3):
    change = begin("add-coordinator", f"127.0.0.1:{7303 + old}", "--replaces", old, log="change")
    draft = DIR / "cluster.toml.next"
    assert wait_for(draft.exists, 10), "set-up failed"
    cluster.start(f"coordinator-{old + 3}", env=os.environ | {"ONECOPY_CLUSTER": str(draft)})
    assert change.wait() == 0, "set-up failed"
    time.sleep(6)
    cluster.stop(f"coordinator-{old}", how=signal.SIGTERM)
    assert cluster.settle(), "set-up failed"

if IS_EXPORT:
    print(f"it has sent {(MIB + len(command.stdout.read())) // MIB} MiB")
else:
    command.communicate(image[16 * MIB :])
verdict(command.wait() == 0, f"the {sys.argv[2]} exits {command.returncode}: {prelude.last_words('command', 3)}")
