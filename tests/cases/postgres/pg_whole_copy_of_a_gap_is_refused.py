"""A rebuilt standby has passed over a lost block of its current segment. Its primary then fails over, and sends it the new timeline's first segment whole.
Must hold (PG7, PG8): the standby passes that sound segment on. Usage: SCRIPT BINARY PG_PREFIX [control]. The control spoils one copy."""

from pg_rotting import *

small_cluster()
primary = Postgres("primary", settings="wal_retrieve_retry_interval = 100ms").start()
standby = copy_of(primary, "standby", 5502, "-R").start()
primary.do(*(f"select pg_logical_emit_message(true, '', repeat('{it}', 3000))" for it in ["padding...", "long past "]))
primary.do("checkpoint")
catch_up(standby, primary)
standby.do("checkpoint")
crash(primary)
lose_host(standby)
rot(lambda block: block.count(b"long past ") > 800)
must("touch", "primary/standby.signal")
primary.start().do("select pg_promote()", "checkpoint")
catch_up(standby.start(), primary)
standby.do("checkpoint")
done = run("pg_basebackup", "-p", 5502, "-cfast", "-N", "-D", "backup", timeout=40)
verdict(done.returncode == 0, done.stderr.strip() or "a backup was taken")
