"""A disk misreads the only current copies of some blocks. Its operator takes them for spoiled, and runs `clear-suspect`.
The wrong bytes differ at each read. With `flip` they are always the same.

Must hold: `recover v --restore-from 1 --yes` is refused, or every block has its acknowledged bytes once the disk reads again.
With `accept` the operator adds `--accept-data-loss`. Wrong bytes that differ must stop that too. With `flip` no read tells them
from rot, so it must then hold after new writes, a kill of both servers and `recover --undo`."""

from disks import *

cluster = cluster_on_disks(2, faulty=["server-0"], limit_s=150)
client = Client(cluster, 64, timeout_s=5)
cluster.stop("server-1", how=signal.SIGTERM)
assert client.each(client.write)["written"] == 64, "set-up failed"
cluster.disks["server-0"].fail("read", "flip" if "flip" in sys.argv else "noise", file="/blocks", marked=True)
cluster.start("server-1")
assert wait_for(lambda: cluster.ask("status")["damage"]["lost_blocks"] == 64, 30), "set-up failed"
# A restart forgets that the disk is failing.
cluster.stop("server-0", how=signal.SIGTERM)
cluster.start("server-0")

def is_cleared() -> bool:
    has_answered = cluster.ask("clear-suspect", 0)
    return bool(has_answered) and not {"disk-failing", "disk-suspect", "not-serving"} & set(cluster.warnings())

assert wait_for(is_cleared, 30), "set-up failed"
accept = ["--accept-data-loss"] if "accept" in sys.argv else []
IS_UNDONE = "flip" in sys.argv and accept
done = cluster.run("recover", "v", "--restore-from", 1, *accept, "--yes", check=False)
print("it exits", done.returncode, done.stdout[:200], done.stderr[:300])
if IS_UNDONE:
    assert done.returncode == 0, "set-up failed"
    # These would take the slots that the restore has freed.
    image = cluster.dir / "image"
    image.write_bytes(os.urandom(8 << 20))
    cluster.run("volume", "import", "other", image, "--size", "8MiB", check=False)
    assert cluster.run("recover", "v", "--undo", "--yes", check=False).returncode == 1, "it put wrong bytes back"
    cluster.stop("server-0", "server-1")
    cluster.start("server-0", "server-1")
cluster.disks["server-0"].heal()
if IS_UNDONE:
    wait_for(lambda: cluster.run("recover", "v", "--undo", "--yes", check=False).returncode == 0, 30)
wait_for(lambda: not client.check()["read failed"], 30)
seen = client.check()
verdict(not failures(seen), f"once the disk reads again: {dict(seen)}")
