"""`snapshot create` from 220 ms away never succeeds while `volume replicate --every 2s` runs on its volume.

Its snapshot is unfinished for over 3 s, so each round takes the command for dead and gives that up. Nothing has failed.
Must hold (snapshots): the command "works up to 300 ms away". With `control`, another volume is replicated.
"""

from two_sites import *

far = FarHost(110)
a, b = Site("A", 1, routed=True, shards=16), Site("B", 2, servers=2, shards=16)
for name in "db", "other":
    a.must("volume", "create", name, "--size", "1MiB")
a.spawn("service", "volume", "replicate", "other" if IS_CONTROL else "db", "--to", b.file, "--every", "2s")
until(lambda: a.log("service").count("replicated") >= 2, 60) or sys.exit("set-up failed: " + a.log("service"))
began = time.monotonic()
done = prelude.oc("--cluster", a.file, "snapshot", "create", "db@now", via=far.via)
verdict(not done.returncode, f"after {time.monotonic() - began:.0f} s, exit {done.returncode}: {done.text.strip()}")
