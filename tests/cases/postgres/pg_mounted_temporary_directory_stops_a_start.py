"""A scratch disk is mounted on base/pgsql_tmp, for sorts' temporary files. Later a backend is killed, and then PostgreSQL is restarted.
Must hold (PG1): it comes back both times, as on files. Usage: SCRIPT BINARY PG_PREFIX [control].
With `control` that is a plain directory. FILES=1 uses no volume."""

from pg_replicas import eventually, new_volume, small_cluster
from pg_sessions import *

small_cluster()
pg = Postgres("data", volume=None if os.environ.get("FILES") else new_volume("pg"), settings="work_mem = 64").start()
must("mkdir", "-p", "data/base/pgsql_tmp")
if not CONTROL:
    subprocess.run("mount -t tmpfs -o size=64m,mode=777 scratch data/base/pgsql_tmp".split(), check=True)
    atexit.register(subprocess.run, ["umount", "-l", "data/base/pgsql_tmp"])
pg.do("create table t as select generate_series(1, 50000) order by random()", "checkpoint")
session = Session()
os.kill(int(session("select pg_backend_pid()")), signal.SIGKILL)
eventually(lambda: log_lines(pg, "reinitializing"))
recovers = eventually(lambda: run("pg_isready", "-p5501", "-t2").returncode == 0)
pg.control("stop", "-t10")
starts = pg.control("start")
print(*log_lines(pg, "cannot remove")[:1])
verdict(recovers and starts, f"it recovers: {recovers}; it starts again: {starts}")
