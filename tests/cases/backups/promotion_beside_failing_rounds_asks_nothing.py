"""`volume replicate --every` runs and its source is alive, but its rounds fail, so the source is far ahead.

Here they fail at a block that has rotted on both of the source's disks. Must hold: `volume promote` without `--yes` and
without a terminal is refused, as "replicate still runs". `control` leaves the block sound.
"""

from collections import Counter

from two_sites import *

BLOCKS, VICTIM = 64, 5
a, b = Site("A", 1, servers=2, shards=16), Site("B", 2, servers=2, shards=16)
load(a, "db", BLOCKS, 1)
service = a.spawn("service", "volume", "replicate", "db", "--to", b.file, "--every", "10s")
until(lambda: "replicated" in a.log("service"), 60) or sys.exit("set-up failed: " + a.log("service"))
service.send_signal(signal.SIGSTOP)
fill(a, "db", range(BLOCKS), 2)
for server in () if IS_CONTROL else a.servers:
    with open(f"{a.dir}/{server}/blocks", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"rot", file.read().index(stamp(VICTIM, 2)) + 100)
service.send_signal(signal.SIGCONT)
until(lambda: len(a.log("service").splitlines()) >= 2, 60) or sys.exit("set-up failed: " + a.log("service"))
print(a.log("service"), end="")
runs = service.poll() is None
runs or sys.exit("set-up failed: the service has ended")
if b.show("volume", "promote", "db").returncode:
    verdict(b.volume("db")["closed"], "the promotion asked")
verdict(False, f"the promotion asked nothing beside a running service, and B has {dict(Counter(contents(b, 'db')))} where A has 2")
