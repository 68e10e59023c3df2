"""As 1054, but for a while the disk's reads give flipped bits and not errors, as behind a bad cable or controller.
Must hold: `recover v --restore-from 1 --yes` is refused, or every block has its acknowledged bytes once the disk reads again.
With `control` the command is not run. EFFECT=eio gives errors."""

from disks import *

cluster = cluster_on_disks(2, faulty=["server-0"], limit_s=150)
client = Client(cluster, 64, timeout_s=5)
cluster.stop("server-1", how=signal.SIGTERM)
assert client.each(client.write)["written"] == 64, "set-up failed"
cluster.disks["server-0"].fail("read", os.environ.get("EFFECT", "flip"), file="/blocks", marked=True)
cluster.start("server-1")
assert wait_for(lambda: cluster.ask("status")["damage"]["lost_blocks"] == 64, 30), "set-up failed"
for words in (
    [] if sys.argv[-1] == "control" else [["--save", cluster.dir / "saved"], ["--restore-from", 1, "--accept-data-loss", "--yes"]]
):
    done = cluster.run("recover", "v", *words, check=False)
    print(
        words[0],
        "exits",
        done.returncode,
        done.stdout[:200],
        done.stderr[:300],
        len(files(cluster.dir / "saved")),
        "files",
    )
cluster.disks["server-0"].heal()
time.sleep(10)
seen = client.check()
verdict(not failures(seen), f"once the disk reads again: {dict(seen)}")
