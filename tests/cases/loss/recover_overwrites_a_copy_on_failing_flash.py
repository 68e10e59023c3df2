"""As 1054, with a flash cache: flash fails its reads for a while, and the disk below it has the version before.
Must hold: `recover v --restore-from 0 --yes` is refused, or every block has its acknowledged bytes once flash reads again.
With `control` the command is not run. With FEW=1 only one block gives errors, and the copy is the partner's."""

from disks import *

IS_FEW = "FEW" in os.environ
cluster = cluster_on_disks(2, faulty=["server-0"], limit_s=200, flash_cache="2MiB")
client, blocks = Client(cluster, 2048, timeout_s=5), range(1 if IS_FEW else 64)
time.sleep(2)
cluster.stop("server-1", how=signal.SIGTERM)
assert client.each(client.write, blocks)["written"] == len(blocks), "set-up failed"
span = range(1 << 62)
if IS_FEW:
    [(_, at)] = places(cluster.data("server-0"))[0, 2]
    span = range(at, at + BLOCK)
cluster.disks["server-0"].fail("read", os.environ.get("EFFECT", "eio"), file="/blocks", span=span, marked=True)
cluster.start("server-1")
assert wait_for(lambda: cluster.ask("status")["damage"]["lost_blocks"] >= len(blocks), 40), "set-up failed"
for words in [] if sys.argv[-1] == "control" else [[], ["--restore-from", int(IS_FEW), "--accept-data-loss", "--yes"]]:
    done = cluster.run("recover", "v", *words, check=False)
    print(*words, "exits", done.returncode, done.stdout[:220], done.stderr[:300])
cluster.disks["server-0"].heal()
time.sleep(10)
seen = client.check(blocks)
verdict(not failures(seen), f"once flash reads again: {dict(seen)}")
