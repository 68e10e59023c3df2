"""As b-pg-4: a promotion has copied a gap, and a start mends it from the former primary's WAL. The gap's record began in the segment before.
A checkpoint removes that one, and the instance is restarted. Must hold (PG7): pg_receivewal gets that WAL or an error.
Usage: SCRIPT BINARY PG_PREFIX [control]. The control leaves the last restart out."""

from pg_rotting import *

import pg_rotting

pg_rotting.CONTROL = False  # Both copies rot in either case.
small_cluster()
primary = Postgres("primary", settings="wal_keep_size = 1GB").start()
standby = copy_of(primary, "standby", 5502, "-R").start()
primary.do(
    "select pg_logical_emit_message(true, '', repeat('x', 17000000) || repeat('long past ', 3000) || repeat('x', 30000))"
)
segment = primary.do("checkpoint", "select pg_walfile_name(pg_current_wal_lsn())")
catch_up(standby, primary)
standby.do("checkpoint")
crash(primary)
lose_host(standby)
rot(lambda block: block.count(b"long past ") > 800)
standby.start().do("select pg_promote()", "checkpoint")
standby.control("stop")
for it in [segment, f"{int(segment, 16) - 1:024X}"]:
    must("cp", f"primary/pg_wal/{it}", "standby/pg_wal")
standby.control("start", "-o", "-cwal_keep_size=0")
standby.do("checkpoint")
if not CONTROL:
    standby.control("restart")
print(*log_lines(standby, "of the WAL"), sep="\n")
must("mkdir", "archive")
done = run(
    "pg_receivewal", "-p", 5502, "-nD", "archive", "-E", standby.do("select pg_current_wal_flush_lsn() - 8"), timeout=20
)
copies = sum(open(f"archive/{it}", "rb").read().count(b"long past ") for it in os.listdir("archive"))
is_refused = "the volume has lost a part of it" in done.stderr
verdict(
    copies >= 2990 or is_refused,
    f"the archive has {copies} of the text's 3000 copies; refused: {is_refused}; exit {done.returncode}",
)
