"""A standby on a volume passes its WAL on, to an archive or with CASCADE=1 to another standby. It has recycled some segments.
Its primary ends segments early, as archive_timeout and base backups do. Nothing fails. Must hold: the standby does not crash.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` it recycles no segment. RESTORE=1 gives it the primary's archive too."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive", "own")
primary = Postgres(
    "primary", 5501, settings=f"archive_mode = on\narchive_command = 'gzip -1 <%p >{DIR}/archive/%f'"
).start()
primary.do("create table t (n int)")
settings = f"wal_recycle = {not CONTROL}\n"
if not os.environ.get("CASCADE"):
    settings += f"archive_mode = always\narchive_command = 'gzip -1 <%p >{DIR}/own/%f'\n"
if os.environ.get("RESTORE"):
    settings += f"restore_command = 'gunzip <{DIR}/archive/%f >%p'\n"
standby = copy_of(primary, "standby", 5502, "-R", "-CSstandby", settings=settings).start()
if os.environ.get("CASCADE"):
    second = copy_of(standby, "second", 5503, "-R", "-CSsecond", on_volume=False)
    open("second/postgresql.auto.conf", "a").write("shared_preload_libraries = ''\n")
    second.start()
primary.do("select pg_logical_emit_message(true, 'load', repeat('x', 70000000))", "checkpoint")
catch_up(standby, primary)
time.sleep(3)
standby.do("checkpoint")

for n in range(5):
    last = primary.do(f"insert into t values ({n})", "select pg_walfile_name(pg_switch_wal())")
    time.sleep(1)
if os.environ.get("CASCADE"):
    catch_up(second, primary)
else:
    assert within(60, lambda: os.path.exists(f"own/{last}")), "set-up failed: nothing is archived"
crashes = log_lines(standby, "has been overwritten")
print(*crashes[:3], sep="\n")
verdict(not crashes, f"crashes of the standby: {len(crashes)}; its rows: {standby.ask('select count(*) from t')}")
