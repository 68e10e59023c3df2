"""Both copies of a block of a standby's WAL rot, from before its last restartpoint and in its current segment. It is rebuilt and promoted,
which copies that segment to the new timeline.
Must hold (PG7): pg_receivewal gets that WAL or an error, and no zeros in its place. So too after a restart. Usage: SCRIPT BINARY PG_PREFIX"""

from pg_rotting import *

small_cluster()
primary = Postgres("primary").start()
standby = copy_of(primary, "standby", 5502, "-R").start()
primary.do(*(f"select pg_logical_emit_message(true, '', repeat('{it}', 3000))" for it in ["padding...", "long past "]))
primary.do("checkpoint")
catch_up(standby, primary)
standby.do("checkpoint")
crash(primary)
lose_host(standby)
rot(lambda block: block.count(b"long past ") > 800)
standby.start().do("select pg_promote()")
for archive in "first", "second":
    must("mkdir", archive)
    end = standby.do("select pg_current_wal_flush_lsn() - 8")
    done = run("pg_receivewal", "-p", 5502, "-nD", archive, "-E", end, timeout=20)
    copies = sum(open(f"{archive}/{it}", "rb").read().count(b"long past ") for it in os.listdir(archive))
    if copies < 2990 and "the volume has lost a part of it" not in done.stderr:
        verdict(False, f"the {archive} archive has {copies} of the text's 3000 copies, with no error")
    crash(standby)
    standby.start()
verdict(True, "no zeros were passed on")
