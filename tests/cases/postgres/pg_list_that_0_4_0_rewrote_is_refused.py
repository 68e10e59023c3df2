"""A start of 0.4.0 has written a list of extents again, which drops its count of writes, and was killed before it wrote the head.
This stages that write. Must hold (UP5): the instance starts. Usage: SCRIPT BINARY PG_PREFIX [control]. The control keeps the count."""

from pg_replicas import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
pg.control("stop")
oc("volume", "detach", "pg", check=True)
block = oc("read", "pg", 0, check=True).stdout
entries = (block[at : at + 16] for at in range(0, BLOCK, 16))
uncounted = b"".join(it if it[15] >> 4 >= 4 else bytes(8) + it[8:] for it in entries)
assert uncounted != block, "set-up failed: the list has no count"
oc("write", "pg", 0, data=block if CONTROL else uncounted, check=True)
verdict(pg.control("start"), log_lines(pg, "FATAL")[-1:] or "it starts")
