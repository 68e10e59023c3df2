"""A standby on a volume is promoted, and crashes, while the archive is away. The old primary goes on for a while,
and archives the segment at which they parted. Must hold: the new primary does not archive its half of that segment under the same name.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` it does not crash. FILES=1 uses no volume."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
command = f"cp -n %p {DIR}/archive/%f; cmp %p {DIR}/archive/%f"
primary = Postgres("primary", 5501, settings=f"archive_mode = on\narchive_command = '{command}'").start()
primary.do("create table t (n int)")
standby = copy_of(primary, "standby", 5502, "-R", on_volume=not os.environ.get("FILES")).start()
# With dirty pages, the checkpoint that follows a promotion takes its time.
primary.do("create table pad as select generate_series(1, 50000)")
catch_up(standby, primary)

os.rename("archive", "away")
standby.control("promote")
standby.do("insert into t values (1)")
time.sleep(1)
if not CONTROL:
    crash(standby)
os.rename("away", "archive")
primary.do("insert into t values (2)")
primary.control("stop")
if not CONTROL:
    standby.start()

for n in range(3):
    last = standby.do("checkpoint", "insert into t values (3)", "select pg_walfile_name(pg_switch_wal() - 1)")
is_archived = eventually(lambda: os.path.exists(f"archive/{last}"))
print("the archive has", *sorted(os.listdir("archive")))
due = sorted(it for it in os.listdir("standby/pg_wal/archive_status") if it.endswith(".ready"))
verdict(is_archived, f"left waiting for the archive: {due}")
