"""Of two servers, one is down while an instance commits 100 rows and stops cleanly. Then the other's disk is lost, and that is accepted,
so the whole volume goes back to a moment of the instance's last run.
Must hold: the directory is refused with `is older than this data directory` (PG3), or starts with every commit.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the instance is also restarted once while the server is down."""

from pg_replicas import *

init("127.0.0.1", "127.0.0.2", "--coordinators", "127.0.0.1,127.0.0.2,127.0.0.3")
COORDINATORS[:], SERVERS[:] = boot(2)
subprocess.run("chown -R nobody credentials/admin.pem; chmod a+rX credentials cluster.toml", shell=True)
pg = Postgres("data", volume=new_volume("pg")).start()
pg.do("create table t (n int)", "insert into t values (0)", "checkpoint")
time.sleep(1)
stop(SERVERS[1], how=signal.SIGKILL)
if CONTROL:
    pg.control("restart")
for n in range(1, 100, 33):
    pg.do(f"insert into t select generate_series({n}, {n + 32})", "select pg_switch_wal()", "checkpoint")
pg.control("stop")
stop(SERVERS[0], how=signal.SIGKILL)
shutil.rmtree("server-0")
SERVERS[1] = start("server", 1)
time.sleep(4)
oc("declare-lost", 0, "--accept-data-loss", "--yes", check=True)
SERVERS[0] = start("server", 0)
settle(30)
if not pg.control("start"):
    verdict("is older than" in (why := log_lines(pg, "FATAL", "PANIC")[-1]), why)
rows = pg.ask("select count(*) from t")
verdict(rows == "100", f"it starts with no warning, and has {rows} of 100 confirmed rows")
