"""Every process of an instance gets SIGTERM, as from init at a shutdown, or systemd's default KillMode. With SIGNAL=HUP, SIGHUP.
On files that is a clean stop, or a reload. Must hold: the same on a volume, so an unlogged table keeps its rows.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the agent is spared. FILES=1 uses no volume."""

from pg_replicas import new_volume, small_cluster, within
from pg_sessions import *

small_cluster()
number = signal.Signals["SIG" + os.environ.get("SIGNAL", "TERM")]
pg = Postgres("data", volume=None if os.environ.get("FILES") else new_volume("pg")).start()
pg.do("create unlogged table u as select generate_series(1, 1000)", "checkpoint")
spared = pg.child("agent") if CONTROL else []
signal_all([pg.postmaster(), *(it for it in pg.child("") if it not in spared)], number)
if number == signal.SIGTERM:
    assert within(30, lambda: not pg.control("status")), "set-up failed: it goes on"
    pg.start()
time.sleep(1)
rows = pg.answers_within(30, "select count(*) from u")
print(*log_lines(pg, "terminated by signal"))
verdict(rows == "1000", f"the unlogged table has {rows} of 1000 rows")
