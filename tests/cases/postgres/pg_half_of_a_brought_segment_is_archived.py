"""A segment that PostgreSQL has removed is copied back from the archive, as one does for a standby that has fallen behind.
The volume still has its second half. Then the host is lost.
Must hold: the rebuilt instance leaves the archive's copy as it is. Usage: SCRIPT BINARY PG_PREFIX [control]. The control keeps its host."""

import filecmp

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
settings = f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'\nautovacuum = off"
pg = Postgres("data", volume=new_volume("pg"), settings=settings).start()
# The log began in the middle of a segment, and so does its second chunk.
pg.do("select pg_switch_wal()")
segment = pg.do("create table t ()", "select pg_walfile_name(pg_switch_wal())")
await_true(pg, f"select last_archived_wal >= '{segment}' from pg_stat_archiver")
pg.do("checkpoint")
assert not os.path.exists(f"data/pg_wal/{segment}"), "set-up failed: it has not been removed"
must("cp", f"archive/{segment}", "whole"), must("cp", "whole", f"data/pg_wal/{segment}")
pg.do("alter system set work_mem = '5MB'")  # This stores the list of segments.
crash(pg) if CONTROL else lose_host(pg, "pg")

pg.start().do("checkpoint")
pg.control("stop")
is_whole = filecmp.cmp("whole", f"archive/{segment}", shallow=False)
verdict(is_whole, f"the archive has {'all' if is_whole else 'a part'} of the segment")
