#!/usr/bin/python3
"""Stores a cluster with three PostgreSQL instances of one release, for `tests/postgres/releases.rs`.

Usage, not as root: make_postgres.py BUILD PREFIX NAME, where BUILD is as for make.py, and PREFIX has its PostgreSQL.
A NAME that ends in `-fed` gets one instance instead, which has run since a rollback and has a logical slot.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from make import Cluster, until

SETTINGS = """
shared_preload_libraries = onecopy
onecopy.cluster = '../cluster.toml'
onecopy.volume = {volume}
listen_addresses = ''
unix_socket_directories = '..'
shared_buffers = 1MB
min_wal_size = 2MB
max_prepared_transactions = 1
autovacuum = off
"""
WORK = [
    "CREATE EXTENSION onecopy",
    "CREATE TABLE fast AS SELECT generate_series(1, 20000) AS n",
    "CREATE INDEX ON fast (n)",
    "CREATE TABLE plain TABLESPACE pg_default AS TABLE fast",
    "CHECKPOINT",
    "UPDATE fast SET n = -n WHERE n % 10 = 0",
    "DELETE FROM plain WHERE n > 15000",
    "CREATE TABLE late AS SELECT generate_series(1, 1000) AS n",
    "BEGIN; INSERT INTO late VALUES (7); PREPARE TRANSACTION 'open'",
]
# It is longer than a segment, so its start is flushed. Its end stays in the WAL's buffers.
TORN = "BEGIN; DELETE FROM late; SELECT pg_logical_emit_message(true, '', repeat('x', 1500000))"


def psql(database: str, *statements: str) -> list[str]:
    return ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", database, *(f"--command={it}" for it in statements)]


def ask(query: str) -> str:
    return subprocess.check_output(psql("postgres", query), text=True).strip()


def run_instance(cluster: Cluster, end: str) -> None:
    data, tablespace = Path(f"data-{end}"), Path(f"tablespace-{end}")
    cluster.run(f"volume create {end} --size 4GiB")
    subprocess.run(["initdb", "--data-checksums", "--no-locale", "--wal-segsize=1", "-U", "postgres", data], check=True)
    (data / "postgresql.auto.conf").write_text(SETTINGS.format(volume=end))
    tablespace.mkdir()
    (tablespace / "use_onecopy").touch()
    postgres = subprocess.Popen(["postgres", "-D", data])
    try:
        until(lambda: subprocess.run(["pg_isready", "-q"]).returncode == 0)
        ask(f"CREATE TABLESPACE fast LOCATION '{tablespace.resolve()}'")
        ask("CREATE DATABASE db TABLESPACE fast")
        subprocess.run(psql("db", *WORK), check=True)
        children = Path(f"/proc/{postgres.pid}/task/{postgres.pid}/children")
        if end == "torn":
            for pid in ask("SELECT pid FROM pg_stat_activity WHERE backend_type ~ 'writer'").split():
                os.kill(int(pid), signal.SIGSTOP)
            session = subprocess.Popen(
                psql("db", TORN, "SELECT pg_sleep(2)", "SELECT pg_sleep(90)"), stdout=subprocess.DEVNULL
            )
            until(lambda: ask("SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(90)'") == "1")
            assert ask("SELECT pg_current_wal_lsn() < pg_current_wal_insert_lsn()") == "t"
            session.kill()
        if end == "stopped":
            postgres.send_signal(signal.SIGINT)
        else:
            postgres.send_signal(signal.SIGSTOP)
            for pid in [*children.read_text().split(), postgres.pid]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
        postgres.wait()
    finally:
        postgres.send_signal(signal.SIGQUIT)
    # These name this machine's paths and processes.
    for path in [data / "postmaster.opts", data / "postmaster.pid", *Path().glob(".s.PGSQL.*")]:
        path.unlink(missing_ok=True)
    for link in (it for it in data.glob("pg_tblspc/*") if it.is_symlink()):
        link.unlink()
        link.symlink_to("../.." / tablespace)


def run_fed_instance(cluster: Cluster) -> None:
    def control(verb: str) -> None:
        subprocess.run(["pg_ctl", "-D", "data", verb], check=True)

    cluster.run("volume create fed --size 4GiB")
    subprocess.run(["initdb", "--no-locale", "--wal-segsize=1", "-U", "postgres", "data"], check=True)
    Path("data/postgresql.auto.conf").write_text(SETTINGS.format(volume="fed") + "wal_level = logical\n")
    control("start")
    cluster.run("snapshot create fed@early")
    control("stop")
    cluster.run("snapshot rollback fed@early --yes")
    shutil.rmtree("data")
    subprocess.run("onecopy-postgres-agent rebuild --cluster cluster.toml --volume fed data".split(), check=True)
    control("start")
    ask("CREATE TABLE t (n int)")
    ask("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    ask("INSERT INTO t VALUES (1)")
    control("stop")
    cluster.run("snapshot create fed@later")
    shutil.rmtree("data")


def main(build: str, prefix: str, name: str) -> None:
    archive = Path(__file__).resolve().with_name(f"postgres-{name}.tar.xz")
    assert not archive.exists(), "keep the old archive, and choose another name"
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(build).resolve(), Path(directory))
        path = f"{Path(prefix).resolve()}/bin:{os.environ['PATH']}"
        os.environ.update(PATH=path, PGHOST=directory, PGUSER="postgres")
        os.chdir(directory)
        try:
            cluster.form()
            if name.endswith("-fed"):
                run_fed_instance(cluster)
            else:
                for end in ["stopped", "killed", "torn"]:
                    run_instance(cluster, end)
            cluster.stop(*cluster.processes)
        finally:
            cluster.kill(*cluster.processes)
        shutil.rmtree("credentials")
        cluster.hide_credentials()
        kept = sorted(it.name for it in Path().iterdir() if it.is_dir())
        # Its window spans the many copies of the catalogs.
        xz = "--use-compress-program=xz --lzma2=dict=512MiB"
        subprocess.run(["tar", "-cSf", archive, xz, "--numeric-owner", "cluster.toml", *kept], check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
