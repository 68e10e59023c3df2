"""Two standbys are rolled back and promoted for drills, with archiving off. So is a third for real, and passes their timelines.
Must hold: its own history reaches the archive first, then the stand-ins from the highest down, and then its segments.
So whoever reads the archive meanwhile never takes a stand-in for the latest timeline.
Usage: SCRIPT BINARY PG_PREFIX [lost]. With `lost` the archive is away until the promoted standby has lost its host."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
pg = Postgres("pg").start()
drills = [copy_of(pg, name, 5504, "-R") for name in ("drill", "second-drill")]
archiving = f"archive_mode = on\narchive_command = 'echo %f >> {DIR}/archive/order'"
standby = copy_of(pg, "standby", 5502, "-R", settings=archiving).start()
pg.control("stop")
for drill in drills:
    go_back(drill.start())
    await_true(drill, "select pg_promote()")
    drill.control("stop")
go_back(standby)

if is_lost := "lost" in sys.argv[3:]:
    os.rename("archive", "away")
await_true(standby, "select pg_promote()")
if is_lost:
    lose_host(standby)
    os.rename("away", "archive")
    standby.start()
last = standby.do("create table t ()", "select pg_walfile_name(pg_switch_wal())").split()[-1]
if not within(120, lambda: os.path.exists(f"standby/pg_wal/archive_status/{last}.done")):
    sys.exit("set-up failed: " + last_words("standby", 6))
order = open("archive/order").read().split()
verdict(order[:3] == [f"{it:08X}.history" for it in (4, 3, 2)], "the archive took " + ", ".join(order))
