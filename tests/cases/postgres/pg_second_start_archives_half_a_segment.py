"""A standby with archive_mode = always has replayed half of a segment from an archive, and is yet to archive it. Its host is lost.
The rebuilt directory already has a file of that name, as a start leaves it that is cut short.
Must hold: the standby's archive gets that segment whole. Usage: SCRIPT BINARY PG_PREFIX [control]. The control lacks the file."""

import filecmp

from pg_replicas import *

small_cluster()
must("mkdir", "first")
primary = Postgres("primary", 5501, settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/first/%f'").start()
settings = f"""archive_mode = always\narchive_command = 'test ! -f {DIR}/second/%f && cp %p {DIR}/second/%f'
restore_command = 'cp {DIR}/first/%f %p'\nrecovery_min_apply_delay = 1h"""
standby = copy_of(primary, "standby", 5502, settings=settings)
must("touch", "standby/standby.signal")
segment = primary.do("create table t ()", "create table u ()", "select pg_walfile_name(pg_switch_wal())")
await_true(primary, f"select last_archived_wal >= '{segment}' from pg_stat_archiver")
await_true(standby.start(), "select count(*) = 1 from pg_stat_activity where wait_event = 'RecoveryApplyDelay'")
standby.do("alter system set work_mem = '5MB'")  # This stores the segment's status.
lose_host(standby)

if not CONTROL:
    must("truncate", "-s16M", f"standby/pg_wal/{segment}")
os.rename("first", "away"), must("mkdir", "second")
standby.start()
within(3, lambda: os.path.exists(f"second/{segment}"))
os.rename("away", "first")
await_true(standby, f"select last_archived_wal >= '{segment}' from pg_stat_archiver")
is_whole = filecmp.cmp(f"first/{segment}", f"second/{segment}", shallow=False)
verdict(is_whole, f"the standby has archived {'all' if is_whole else 'a part'} of the segment")
