"""As 1116: a rebuilt standby has passed over a lost block of its current segment, and is promoted. It refuses to send that segment.
As the manual says, the administrator copies the former primary's segment in and restarts it.
Must hold (PG7): pg_receivewal gets that WAL or an error. Usage: SCRIPT BINARY PG_PREFIX [control]. The control copies nothing in."""

from pg_rotting import *

import pg_rotting

pg_rotting.CONTROL = False  # Both copies rot in either case.
small_cluster()
primary = Postgres("primary").start()
standby = copy_of(primary, "standby", 5502, "-R").start()
primary.do(*(f"select pg_logical_emit_message(true, '', repeat('{it}', 3000))" for it in ["padding...", "long past "]))
segment = primary.do("checkpoint", "select pg_walfile_name(pg_current_wal_lsn())")
catch_up(standby, primary)
standby.do("checkpoint")
crash(primary)
lose_host(standby)
rot(lambda block: block.count(b"long past ") > 800)
standby.start().do("select pg_promote()")
standby.control("stop")
if sys.argv[-1] != "control":
    must("cp", f"primary/pg_wal/{segment}", "standby/pg_wal")
standby.start()
print(*log_lines(standby, "of the WAL"), sep="\n")
must("mkdir", "archive")
done = run(
    "pg_receivewal", "-p", 5502, "-nD", "archive", "-E", standby.do("select pg_current_wal_flush_lsn() - 8"), timeout=20
)
copies = sum(open(f"archive/{it}", "rb").read().count(b"long past ") for it in os.listdir("archive"))
is_refused = "the volume has lost a part of it" in done.stderr
verdict(copies >= 2990 or is_refused, f"the archive has {copies} of the text's 3000 copies; refused: {is_refused}")
