"""An instance is stopped while its start waits for storage. Core files are allowed, as by `pg_ctl -c`.
Must hold: no process dumps core. Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` storage answers, so the start ends first."""

import glob

from pg_replicas import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
pg.control("stop")
if not CONTROL:
    stop(*SERVERS)
pg.control("start", "-c", "-W")
time.sleep(2)
pg.control("stop", "-t20")
cores = {it: os.path.getsize(it) for it in glob.glob("data/core*")}
print(last_words("data", 3))
verdict(not cores, f"core files: {cores}")
