"""A backup on a volume, with archive_mode = always, is recovered from an archive to a point in the middle of a segment, and promoted.
Its own archive is away meanwhile, and its host is then lost.
Must hold: that archive gets the old timeline's segment whole, or not under its full name.
Usage: SCRIPT BINARY PG_PREFIX [recycled] [control]. With `recycled` the next host has an old file under that name. The control only crashes."""

import filecmp

from pg_replicas import *

small_cluster()
must("mkdir", "first")
primary = Postgres("primary", 5501, settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/first/%f'").start()
settings = f"""archive_mode = always\narchive_command = 'test ! -f {DIR}/second/%f && cp %p {DIR}/second/%f'
restore_command = 'cp {DIR}/first/%f %p'\nrecovery_target_name = point\nrecovery_target_action = promote"""
restored = copy_of(primary, "restored", 5502, settings=settings)
must("touch", "restored/recovery.signal")
primary.do("create table t (n int)", "select pg_create_restore_point('point')", "insert into t values (1)")
segment = primary.do("select pg_walfile_name(pg_switch_wal())")
await_true(primary, f"select last_archived_wal >= '{segment}' from pg_stat_archiver")
await_true(restored.start(), "select not pg_is_in_recovery()")
crash(restored) if CONTROL else lose_host(restored)
if "recycled" in sys.argv:
    must("cp", f"first/{min(os.listdir('first'))}", f"restored/pg_wal/{segment}")

must("mkdir", "second")
restored.start()
for _ in range(2):
    last = restored.do("insert into t values (2)", "select pg_walfile_name(pg_switch_wal())", "checkpoint")
await_true(restored, f"select last_archived_wal >= '{last}' from pg_stat_archiver")
if not within(3, lambda: os.path.exists(f"second/{segment}")):
    verdict(True, f"the archive has {os.listdir('second')}")
is_whole = filecmp.cmp(f"first/{segment}", f"second/{segment}", shallow=False)
verdict(is_whole, f"it has archived {'all' if is_whole else 'a part'} of {segment} under that name")
