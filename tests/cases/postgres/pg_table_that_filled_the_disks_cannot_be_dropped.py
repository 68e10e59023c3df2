"""A table grows until the servers' disks are full, and its load is tried again whenever PostgreSQL is back. The operator follows docs/postgresql.md.
Must hold: the table goes with no new disk, the other rows are there, and PostgreSQL and another volume take writes.
Usage: SCRIPT BINARY PG_PREFIX [twice|lost|young]. With `twice` it all happens again, and the table is truncated. With `lost` the host is lost.
With `young` no checkpoint has ended yet."""

from pg_replicas import *

ROWS = "select n, repeat('x', 1000) from generate_series(1, 20000) n"


def takes_writes():
    return all(oc("write", "neighbour", 16 * k, data=stamp(k + 1)).returncode == 0 for k in range(10))


def fill():
    pg.do("create table big (n int, body text)")
    refusals = len(log_lines(pg, "no room"))

    def is_down():
        # A login waits for as long as restarts fail.
        pg.ask(f"insert into big {ROWS}", db="dbname=postgres connect_timeout=2")
        return len(log_lines(pg, "no room")) > refusals + 2

    assert within(90, is_down), "set-up failed: there is room: " + last_words("pg", 3)


def starts_read_only():
    pg.control("stop", "-mimmediate")
    return pg.control("start", "-t40", "-o", "-c default_transaction_read_only=on -c autovacuum=off")


def free(statement):
    if "lost" in sys.argv:
        pg.control("stop", "-mimmediate")
        shutil.rmtree("pg")
        agent("rebuild", "pg", "pg")
    # A rebuilt directory may learn only from its first start that the disks are full.
    if not any(starts_read_only() for _ in range(2)):
        verdict(False, last_words("pg", 3))
    answer = pg.ask("set default_transaction_read_only = off", statement, "checkpoint")
    if answer or not (pg.control("stop") and pg.control("start")):
        verdict(False, f"{answer} {last_words('pg', 3)}")


for k in range(3):
    os.mkdir(f"server-{k}")
    subprocess.run(f"mount -t tmpfs -o size=300m none server-{k}".split(), check=True)
    atexit.register(subprocess.run, f"umount -l {DIR}/server-{k}".split())
cluster(settings='threads = 1\npoll = "0s"\ntrial = true\n')
new_volume("neighbour")
wal = "10GB" if "young" in sys.argv else "48MB"
pg = Postgres("pg", volume=new_volume("pg"), settings=f"shared_buffers = 32MB\nmax_wal_size = {wal}\nmin_wal_size = 32MB").start()
pg.do("create table t as select 1 n")
fill()
free("drop table big")
if "twice" in sys.argv:
    fill()
    free("truncate big")
total = pg.do("insert into t values (2)", "select sum(n) from t")
is_told = bool(log_lines(pg, "default_transaction_read_only=on"))
verdict(total == "3" and is_told and within(60, takes_writes), f"the rows' sum: {total}; the log gives the way on: {is_told}")
