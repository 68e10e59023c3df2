"""`volume export --fuzzy` goes on across an accepted loss, and exits 0 with blocks that are older than its start.

The mirror is down while the volume is written. An export begins, into a slow pipe. The only current disk is lost
meanwhile, and the operator accepts that. An export of a snapshot and an import both fail in that case.
Must hold (B2): in an export that exits 0, each block is at least as new as at the start. The control loses no disk.
Usage: SCRIPT BINARY [control]
"""

from blocks import *

BLOCKS = 4096
signal.alarm(110)
cluster = Cluster(2)
cluster.boot(size=f"{BLOCKS * BLOCK}B")
fill("v", range(BLOCKS), 1)
cluster.stop("server-1", how=signal.SIGTERM)
fill("v", range(BLOCKS), 2)

export = prelude.spawn("export", BINARY, "volume", "export", "v", "-", "--fuzzy", stdout=subprocess.PIPE)
image = export.stdout.read(MIB)
time.sleep(1)
if not IS_CONTROL:
    cluster.stop("server-0")
    shutil.rmtree("server-0")
cluster.start("server-1")
if not IS_CONTROL:
    declare = ("declare-lost", 0, "--accept-data-loss", "--yes")
    assert wait_for(lambda: not prelude.oc(*declare).returncode, 30, 1), "set-up failed"
    cluster.start("server-0")
assert cluster.settle(40), "set-up failed"

Path("backup").write_bytes(image + export.stdout.read())
print(f"the export exits {export.wait()}: {prelude.last_words('export')}")
if export.returncode:
    verdict(not IS_CONTROL, "it has made no backup")
show("volume", "verify-backup", "backup")
cluster.run("volume", "import", "restored", "backup")
seen = contents("restored")
verdict(seen == {2: BLOCKS}, f"every block had generation 2 at the start, and the backup has {seen}")
