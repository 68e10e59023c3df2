"""A disk that has never failed begins to spoil a block in every write that it is given, and its partner goes.

That partner is `stopped` beforehand, or `dies` before it has stored the writes under way, of which it leads about half.
Then the disk is `mended`, or the partner `returns`, or the lone server is `killed` and restarted before either.

Must hold (protocol, rule 22): the server runs on, and serves the other blocks and those whose writes it acknowledges.
Afterwards every block reads right, and writes go on."""

from disks import *

GOES, THEN = sys.argv[2:4]
cluster = cluster_on_disks(2, faulty=["server-0", "server-1"], limit_s=150)
client = Client(cluster, 1024, timeout_s=4)
written, others = range(0, 1024, 32), range(1, 1024, 32)


def kill_partner() -> None:
    cluster.processes["server-0"].kill()
    cluster.disks["server-0"].heal()
    cluster.stop("server-0")


if GOES == "stopped":
    cluster.stop("server-0", how=signal.SIGTERM)
else:
    cluster.disks["server-0"].fail("write", "hang", file="/blocks")
    threading.Timer(0.5, kill_partner).start()
cluster.disks["server-1"].fail("write", "flip", file="/blocks", marked=True)
wrote = client.each(client.write, written)
assert cluster.disks["server-1"].struck(), "set-up failed"
saved = [block for block in written if client.acknowledged[block] == client.tried[block]]
alone = client.check([*others, *saved])
has_run_on = cluster.runs("server-1")
if THEN == "killed":
    cluster.stop("server-1")
    cluster.start("server-1")
    assert wait_for(lambda: not failures(client.check(others)), 30), "it serves nothing after its restart"
    alone += client.check(written)
if THEN == "returns":
    cluster.start("server-0")
else:
    cluster.disks["server-1"].heal()
goes_on = wait_for(lambda: not failures(client.each(client.write, others)), 60)
seen = client.check()
verdict(
    has_run_on and goes_on and not failures(alone) and not failures(seen),
    f"{dict(wrote)}; it ran on: {has_run_on}; alone: {dict(alone)}; writes went on: {goes_on}; then {dict(seen)}",
)
