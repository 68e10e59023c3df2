"""A base backup on a volume recovers to the end of its archive, and so fetches its last segment twice.
Must hold: no segment's name is missing in between, as the agent crashes if it opens the file just then.
Usage: SCRIPT BINARY PG_PREFIX"""

import re

from pg_replicas import *

IN_MOVED_TO, IN_DELETE = 0x80, 0x200

small_cluster()
must("mkdir", "archive")
primary = Postgres("primary", 5501, settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'").start()
settings = f"archive_mode = off\nwal_keep_size = 1GB\nrestore_command = 'cp {DIR}/archive/%f %p'"
restored = copy_of(primary, "restored", 5502, settings=settings)
last = primary.do("create table t as select generate_series(1, 1000)", "select pg_walfile_name(pg_switch_wal())")
await_true(primary, f"select last_archived_wal >= '{last}' from pg_stat_archiver")

libc = c.CDLL(None)
watches = {event: libc.inotify_init1(os.O_NONBLOCK) for event in (IN_MOVED_TO, IN_DELETE)}
for event, watch in watches.items():
    assert libc.inotify_add_watch(watch, b"restored/pg_wal", event) > 0
must("touch", "restored/recovery.signal")
await_true(restored.start(), "select count(*) = 1000 and not pg_is_in_recovery() from t")
must("sh", "-c", "cd restored/pg_wal; touch end; mv end last; rm last")
fetched, removed = (re.findall(b"00000001[0-9A-F]{16}(?=\0)", os.read(it, 1 << 16)) for it in watches.values())
assert last.encode() in fetched, f"set-up failed: it fetched {fetched}"
crashes = log_lines(restored, "cannot store", "exited with exit code", "PANIC")
verdict(not removed and not crashes, f"segments that were missing for a moment: {len(removed)}; crashes: {crashes}")
