"""A primary dies with a write that its mirror never got. The mirror takes over, answers a read without that write, and is
lost before its term has begun. `declare-lost --accept-data-loss` then goes on from the first disk.

Must hold: the block does not read as the write that was dropped. With `control` nothing is written."""

from disks import *

cluster = cluster_on_disks(2, fence="timed", threads=1, shards=16, limit_s=120)
client = Client(cluster, 256, timeout_s=10)
block = next(it for it in range(0, 256, 8) if cluster.ask("where", "v", it)["primary"] == 0)
dropped = contents(block, 2)


def drop_blocks_for_the_mirror() -> None:
    sockets = [it for it in sh("ss", "-Htnp").stdout.splitlines() if f"pid={cluster.processes['server-1'].pid}," in it]
    ports = ",".join({it.split()[3].rpartition(":")[2] for it in sockets})
    rule = f"type filter hook input priority 0; tcp dport {{ {ports} }} meta length > 4000 drop;"
    sh("nft", f"table ip cut {{ chain input {{ {rule} }}; }}")


if "control" not in sys.argv:
    drop_blocks_for_the_mirror()
    (DIR / "block").write_bytes(dropped)
    writer = prelude.spawn("writer", BINARY, "write", "v", block, stdin=(DIR / "block").open())
    assert wait_for(lambda: dropped in (DIR / "server-0/blocks").read_bytes(), 10, 0.001), "set-up failed"
    prelude.stop(writer, how=signal.SIGKILL)
cluster.stop("server-0")
before = client.read(block)
cluster.stop("server-1")
assert before == "right", "set-up failed"
sh("nft", "flush", "ruleset")
cluster.start("server-0")
declare = ("declare-lost", 1, "--accept-data-loss", "--yes")
assert wait_for(lambda: not cluster.run(*declare, check=False).returncode, 30, 1), "set-up failed"
after = client.read(block)
verdict(after != "foreign", f"the mirror's answer was {before}, and now it is {after}")
