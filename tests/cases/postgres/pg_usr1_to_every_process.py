"""Every process of an instance gets SIGUSR1, as from `systemctl kill -s USR1`. On files that is harmless.
Must hold: the same on a volume. Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the agent is spared. FILES=1 uses no volume."""

from pg_replicas import new_volume, small_cluster
from pg_sessions import *

small_cluster()
pg = Postgres("data", volume=None if os.environ.get("FILES") else new_volume("pg")).start()
pg.do("create unlogged table u as select generate_series(1, 1000)", "checkpoint")
spared = pg.child("agent") if CONTROL else []
signal_all([pg.postmaster(), *(it for it in pg.child("") if it not in spared)], signal.SIGUSR1)
time.sleep(1)
rows = pg.answers_within(30, "select count(*) from u")
verdict(rows == "1000", f"the unlogged table has {rows} of 1000 rows")
