"""A stopped instance is moved to a volume with half a segment, and becomes a standby with archive_mode = always. It fetches all of that
segment from an archive, and its host is lost before it has replayed any.
Must hold: the rebuilt standby's archive gets that segment whole. Usage: SCRIPT BINARY PG_PREFIX [control]. The control only crashes."""

import filecmp

from pg_replicas import *

small_cluster()
must("mkdir", "first")
primary = Postgres("primary", 5501, settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/first/%f'")
must("cp", "-a", "primary", "standby")
settings = f"""archive_mode = always\narchive_command = 'test ! -f {DIR}/second/%f && cp %p {DIR}/second/%f'
restore_command = 'cp {DIR}/first/%f %p'"""
standby = Postgres("standby", 5502, fresh=False, settings=settings)
must("touch", "standby/standby.signal")
agent("move", new_volume("standby"), "standby")
segment = primary.start().do("create table t ()", "select pg_walfile_name(pg_switch_wal())")
await_true(primary, f"select last_archived_wal >= '{segment}' from pg_stat_archiver")
standby.control("start", "-W", "-o", "-c recovery_target_lsn=0/1 -c recovery_target_inclusive=off")
await_true(standby, "select pg_is_wal_replay_paused()")
standby.do("alter system set work_mem = '5MB'")  # This stores the segment's status.
crash(standby) if CONTROL else lose_host(standby)

os.rename("first", "away"), must("mkdir", "second")
standby.start()
within(3, lambda: os.path.exists(f"second/{segment}"))
os.rename("away", "first")
await_true(standby, f"select last_archived_wal >= '{segment}' from pg_stat_archiver")
is_whole = filecmp.cmp(f"first/{segment}", f"second/{segment}", shallow=False)
verdict(is_whole, f"the standby has archived {'all' if is_whole else 'a part'} of the segment")
