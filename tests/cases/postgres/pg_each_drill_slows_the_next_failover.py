"""Six backups were restored onto volumes for drills, promoted and thrown away. A standby whose `restore_command` takes 0.5 s is then promoted.
Must hold: that takes no longer for the drills, as with stock PostgreSQL.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the drills ran on files."""

from pg_replicas import *

small_cluster()
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
pg = Postgres("pg", fresh=False).start()
for number in range(6):
    drill = copy_of(pg, f"drill-{number}", 5504, "-R", on_volume=not CONTROL).start()
    await_true(drill, "select pg_promote()")
    drill.control("stop", "-mimmediate")
    shutil.rmtree(drill.name)
slow = "restore_command = 'echo %f >> ../asked; case %f in *.history) sleep 0.5;; esac; false'"
standby = copy_of(pg, "standby", 5502, "-R", settings=slow).start()
pg.control("stop")
began = time.monotonic()
await_true(standby, "select pg_promote()")
took, asked = time.monotonic() - began, {it for it in open("asked").read().split() if it.endswith(".history")}
verdict(len(asked) <= 3, f"the promotion took {took:.1f} s, and asked the archive for {len(asked)} histories")
