"""A crash image of a volume is restored, and the WAL that the instance wrote since is copied into the rebuilt directory's pg_wal.
docs/postgresql.md: "WAL ... that you copy into pg_wal [is] kept, if the directory was just rebuilt". So the start must replay it all.
Usage: SCRIPT BINARY PG_PREFIX [control]. In the control the host is lost while idle, so the image ends in a whole record."""

from pg_replicas import *

small_cluster()
pg = Postgres("pg", 5501, new_volume("pg"), settings="wal_keep_size = 1GB").start()
pg.do("create table t (n int)")
for _ in range(15):
    if not CONTROL:
        begin = pg.do("select pg_current_wal_lsn()")
        load = spawn(
            "load",
            "psql",
            "-p",
            pg.port,
            "-c",
            "select pg_logical_emit_message(true, '', repeat('x', 1000)) from generate_series(1, 30000)",
            **nobody(),
        )
        while pg.do(f"select pg_current_wal_lsn() - '{begin}' < 1e6") == "t" and load.poll() is None:
            pass
    for server in SERVERS:
        server.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    crash(pg)
    for server in SERVERS:
        server.send_signal(signal.SIGCONT)
    oc("volume", "detach", "pg", "--take-over", check=True)
    subprocess.run(
        [BIN, "volume", "export", "pg", "-"], stdout=open("image", "wb"), stderr=subprocess.DEVNULL, check=True
    )
    shutil.rmtree("pg")
    agent("rebuild", "pg", "pg")
    if log_lines(pg.start(), "incorrect resource manager data checksum") or CONTROL:
        break
else:
    sys.exit("set-up failed: no image ended in a torn record")
pg.do(*(f"insert into t values ({n})" for n in range(100)))
pg.control("stop")

oc("volume", "import", "copy", "image", check=True)
agent("rebuild", "copy", "copy")
must("sh", "-c", "cp pg/pg_wal/0* copy/pg_wal/")
copy = Postgres("copy", 5502, fresh=False).start()
rows = copy.ask("select count(*) from t")
print(*log_lines(copy, "incorrect", "invalid", "redo "), sep="\n")
verdict(rows == "100", f"commits of the copied WAL after the start: {rows} of 100")
