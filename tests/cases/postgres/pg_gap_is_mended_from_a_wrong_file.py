"""A host is cut off, writes WAL that never reaches the volume, and dies. The instance is rebuilt on a second host, commits and crashes.
Both copies of the log's last block rot. The first host rebuilds, copies its own pg_wal in and starts. Then the same is done with the second's.
Must hold (PG3, PG5): each has the commit or is refused, and the second has it, as its pg_wal is whole.
Usage: SCRIPT BINARY PG_PREFIX [switch] [both] [control]. With `switch` the commit begins a segment. With `both` the first host switches too,
so its files agree up to the gap. In the control the first host writes nothing more."""

from pg_rotting import *

import pg_rotting

pg_rotting.CONTROL = False  # Both copies rot in either case.
SWITCH = ["select pg_switch_wal()"] * ("switch" in sys.argv)
small_cluster()
old = Postgres("old", volume=new_volume("pg"), settings="autovacuum = off").start()
old.do("create table t (n int)", "checkpoint", "select pg_logical_emit_message(true, '', repeat('x', 10))")
session = spawn("session", "psql", "-p5501", stdin=subprocess.PIPE, **nobody())
print(
    "set synchronous_commit = local; select pg_logical_emit_message(true, '', repeat('x', 10)) from generate_series(1, 2) offset 99999;",
    file=session.stdin,
    flush=True,
)
# It must have read the catalogs before the agent stops.
print("select case when random() > 2 then pg_switch_wal() end;", file=session.stdin, flush=True)
time.sleep(1)
os.kill(old.child("agent")[0], signal.SIGSTOP)
if not CONTROL:
    if "both" in sys.argv:
        print("select pg_switch_wal();", file=session.stdin, flush=True)
    print(
        f"select pg_logical_emit_message(true, '', repeat('x', 1000)) from generate_series(1, {17000 if SWITCH else 50}) offset 99999;",
        file=session.stdin,
        flush=True,
    )
time.sleep(1.5)
crash(old)
agent("rebuild", "pg", "new")
new = Postgres("new", fresh=False).start()
new.do(
    "begin",
    "insert into t values (0)",
    "select pg_logical_emit_message(true, '', repeat('x', 1))",
    "rollback",
    *SWITCH,
    "begin",
    "insert into t values (1)",
    "select pg_logical_emit_message(true, '', repeat('long past ', 600))",
    "commit",
)
time.sleep(0.5)
crash(new)
rot(lambda block: block.count(b"long past ") > 100)
os.rename("old", "first")
agent("rebuild", "pg", "old")
must("cp", "-a", "first/pg_wal/.", "old/pg_wal/")
answers = []
for pg in old, new:
    if pg is new:
        os.rename("new", "second")
        agent("rebuild", "pg", "new")
        must("cp", "-a", "second/pg_wal/.", "new/pg_wal/")
    answers.append(pg.ask("select count(*) from t") if pg.control("start") else "no start")
    print(pg.name, answers[-1], log_lines(pg, "FATAL", "PANIC", "of the WAL"))
    pg.control("stop", "-mimmediate")
verdict(
    answers[0] != "0" and answers[1] == "1",
    f"of 1 row, the old directory has {answers[0]}, and then the last has {answers[1]}",
)
