"""`declare-lost` must give up no acknowledged write unasked, where the coordinators hold proof that the server has seen a later map.

Steps: server 1 is down, and the coordinators are backed up. Server 0 is given up, and server 1 takes 256 writes. The coordinators
start on the backup, with both servers. Server 1 refuses their map and exits, and `status` says `server-awaited`.
Must hold: `declare-lost 1 --yes`, with no --accept-data-loss, is refused or serves no old block, and its dry run names a risk.
With `control` the coordinators start on their latest disks.
"""

from spoiling import *

BLOCKS = 256
cluster = Cluster(2, threads=1)
cluster.boot()
cluster.load("write", 0, BLOCKS)
cluster.stop("server-1")
wait_for(lambda: len(cluster.status()["shards"]["unprotected"]) == cluster.status()["shards"]["total"], 20)
cluster.load("write", 0, BLOCKS)
for name in cluster.coordinators:
    sh("cp", "-a", DIR / name, DIR / f"{name}.backup")
cluster.stop("server-0")
cluster.start("server-1")
time.sleep(4)
cluster.run("declare-lost", 0, "--yes", "--accept-data-loss")
if cluster.load("write", 0, BLOCKS)["done"] != BLOCKS:
    sys.exit("set-up failed: a write was refused")
cluster.stop(*cluster.coordinators, "server-1")
if not IS_CONTROL:
    for name in cluster.coordinators:
        shutil.rmtree(DIR / name)
        (DIR / f"{name}.backup").rename(DIR / name)
    for note in (DIR / "state").rglob("*coordinator*"):  # as on new hosts
        note.unlink()
cluster.start(*cluster.coordinators, *cluster.servers)
wait_for(lambda: not cluster.runs("server-1"), 10)
print("server 1:", cluster.last_words("server-1")[:300], "\nstatus:", cluster.health())
print("dry run:", cluster.run("declare-lost", 1, "--dry-run", check=False).stdout.strip())
done = cluster.run("declare-lost", 1, "--yes", check=False)
print(f"declare-lost 1 --yes exits {done.returncode}:", (done.stderr + done.stdout).strip())
old = cluster.load("read", 0, BLOCKS, timeout_s=8, threads=128)["wrong"]
verdict(old == 0, f"{old} of {BLOCKS} reads were old, and no loss was accepted for those writes")
