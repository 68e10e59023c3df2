"""The archive's command also takes the other segments that are marked as ready, as parallel archivers do. While it runs, the host
is cut off from storage, and an open transaction fills a segment. The instance is rebuilt elsewhere, and goes on.
Must hold: no WAL that the volume lacks is archived, so a base backup and the archive give every commit.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the command takes only the file that it is given."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
others = "" if CONTROL else "$(ls pg_wal/archive_status | sed -n 's/.ready$//p')"
open("push", "w").write(f"""
while test -f {DIR}/slow; do touch {DIR}/busy; sleep 0.1; done
for name in $1 {others}; do
    test -f {DIR}/archive/$name || cp pg_wal/$name {DIR}/archive/$name
done
cmp pg_wal/$1 {DIR}/archive/$1
""")
old = Postgres("old", volume=new_volume("pg"), settings=f"archive_mode = on\narchive_command = 'sh {DIR}/push %f'")
OLD_GROUP = 4321  # which marks the old host's connections
nft("add table ip cut; add chain ip cut out { type filter hook output priority 0; }")
nft(f"add rule ip cut out meta skgid {OLD_GROUP} ct mark set 1")
subprocess.run(["pg_ctl", "-s", "-D", "old", "-l", "old.log", "start"], group=OLD_GROUP, check=True, **nobody())
old.do("create table t (n int)")
restoring = f"archive_mode = off\nrestore_command = 'cp {DIR}/archive/%f %p'"
restored = copy_of(old, "restored", 5503, on_volume=False, settings=restoring)

must("touch", "slow")
old.do("insert into t select generate_series(1, 100)", "select pg_switch_wal()")
assert eventually(lambda: os.path.exists("busy")), "set-up failed: the archiver is idle"
load = "select pg_sleep(1), pg_logical_emit_message(true, 'load', repeat('x', 20000000))"
spawn("load", "psql", "-p", 5501, "-c", load, **nobody())
time.sleep(0.7)
nft("add rule ip cut out ct mark 1 drop")
time.sleep(2)
os.remove("slow")
time.sleep(1)
crash(old)
print("the old host has archived", *sorted(os.listdir("archive")))

agent("rebuild", "pg", "new")
new = Postgres("new", 5502, fresh=False).start()
new.do("insert into t select generate_series(101, 200)")
last = new.do("select pg_walfile_name(pg_switch_wal() - 1)")
await_true(new, f"select '{last}' in (last_archived_wal, last_failed_wal) from pg_stat_archiver")
print(
    f"the new host has written {last}, and its archiver fails on:",
    new.do("select last_failed_wal from pg_stat_archiver"),
)
must("touch", "restored/recovery.signal")
await_true(restored.start(), "select not pg_is_in_recovery()")
rows = restored.do("select count(*) from t")
verdict(rows == "200", f"a recovery from the archive ends well, with {rows} of 200 rows")
