#!/usr/bin/env python3
"""Times one PostgreSQL build in several set-ups, in turn, and prints the medians and ratios last.

  local     tables on the local disk, with direct I/O
  buffered  the same through the operating system's cache
  on, off   on a volume, with the victim cache on or off
  lean      as `on`, without full-page writes

A read of any disk takes at least 250 us. With --sync-us all data is on tmpfs, and each flush takes that long.
All have 32 MB of shared_buffers and data checksums. Of the cores that it may use, the first half runs two storage servers,
and the second PostgreSQL and pgbench. As root it becomes `nobody`. It needs about 5 GB, and removes what it made.
"""

import argparse
import contextlib
import os
import pwd
import re
import resource
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))
HALF = len(CORES) // 2
STORAGE, DATABASE = (",".join(map(str, cores or CORES)) for cores in (CORES[:HALF], CORES[HALF:]))
MIB_A_SCALE, READ_US = 15, 250
SLOW_DISK = (Path(__file__).parent / "../../rigs/compare/slow_disk.c").read_text()
READS = ("ram_hits", "flash_reads", "read_ahead_hits", "reads_from_writes")
SCRIPTS = {"select": "-b select-only", "tpcb": "-b tpcb-like", "tpcb-local": "-b tpcb-like", "ranges": "-f ranges"}
RANGES = """\\set page random(0, 1600 * {} - 256)
SELECT count(*) FROM pgbench_accounts
WHERE ctid BETWEEN format('(%s,0)', :page::int)::tid AND format('(%s,0)', :page::int + 256)::tid"""
# Each has a name, an untimed preparation and the timed statements.
BULK = [
    ("copy", "DROP TABLE IF EXISTS b; CREATE TABLE b (id int, k int, v int, t text); CHECKPOINT;",
     "COPY b FROM '../rows'; CHECKPOINT;"),
    ("first scan", "", "SELECT sum(v) FROM b;"),
    ("index", "CHECKPOINT;", "CREATE INDEX ON b (k); CHECKPOINT;"),
    ("scan", "ANALYZE b;", "SELECT sum(v) FROM b;"),
    ("bitmap scan", "", "SET enable_seqscan = off; SET enable_indexscan = off; SELECT sum(v) FROM b WHERE k < 700;"),
    ("vacuum", "DELETE FROM b WHERE id % 10 = 0; CHECKPOINT;", "VACUUM b; CHECKPOINT;"),
    ("ddl", "", "CREATE TABLE s (id int PRIMARY KEY, t text); INSERT INTO s VALUES (1, 'x'); DROP TABLE s;" * 50),
]


def run(*command: object, text: str | None = None) -> str:
    done = subprocess.run(["taskset", "-c", DATABASE, *map(str, command)], input=text, text=True, capture_output=True)
    if done.returncode:
        sys.exit(f"{command}: {done.stdout[-500:]} {done.stderr[-1500:]}")
    return done.stdout


def cpu_seconds(pid: str) -> float:
    """Of a process and all its children, live or ended. Others may use the same cores."""
    try:
        ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return 0
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, children))


@contextlib.contextmanager
def cluster(ram_mib: int, sync_us: int) -> Iterator[None]:
    threads = min(4, max(1, len(CORES) // 8))
    up = f"onecopy up --dir cluster --servers 2 --threads {threads} --ram {ram_mib // 2}MiB"
    up += f" --flash-latency {READ_US}us" + f" --sync-latency {sync_us}us" * (sync_us > 0)
    with open("up.log", "w") as log, subprocess.Popen(["taskset", "-c", STORAGE, *up.split()], stdout=log) as servers:
        try:
            while not re.search("^ready", Path("up.log").read_text(), re.M):
                if servers.poll() is not None:
                    sys.exit("the cluster did not start")
                time.sleep(0.1)
            yield
        finally:
            servers.terminate()


class Instance:
    def __init__(self, name: str, options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
        self.name, self.directory, self.seconds = name, Path(name).absolute(), options.seconds
        self.is_on_volume = name in ("on", "off", "lean")
        run("initdb", "--data-checksums", "--auth=peer", "--no-sync", "--locale=C", name)
        settings = f"""listen_addresses='' unix_socket_directories='{self.directory}' shared_buffers=32MB
            max_connections={max(options.clients) + 20} max_wal_size=512MB autovacuum=off effective_io_concurrency=32
            max_parallel_workers_per_gather=0 max_parallel_maintenance_workers=0"""
        if self.is_on_volume:
            run("onecopy", "volume", "create", name, "--size", "100GiB")
            run("onecopy", "volume", "victim-cache", name, "off" if name == "off" else "on")
            settings += " full_page_writes=off" * (name == "lean")
            settings += f" shared_preload_libraries=onecopy onecopy.volume='{name}'"
            settings += f" onecopy.cluster='{os.environ['ONECOPY_CLUSTER']}'"
        elif name == "local":
            settings += " debug_io_direct=data"
        (self.directory / "postgresql.auto.conf").write_text("\n".join(settings.split()))
        # On a volume too, PostgreSQL has a local directory to flush.
        times = [f"SLOW_READ_US={READ_US}", f"SLOW_FLUSH_US={options.sync_us}"]
        run("env", f"LD_PRELOAD={Path('slow_disk.so').absolute()}", *times, "pg_ctl", "-D", name, "-l", f"{name}.log", "start")
        cleanup.callback(run, "pg_ctl", "-D", name, "-m", "immediate", "stop")
        self.sql("CREATE EXTENSION onecopy" * self.is_on_volume)
        run("pgbench", "-h", self.directory, "-iq", "-s", options.scale, "postgres")

    def sql(self, text: str) -> str:
        return run("psql", "-h", self.directory, "-XqAt", "-v", "ON_ERROR_STOP=1", "postgres", text=text)

    def reads(self) -> list[int]:
        rows = dict(row.split("|") for row in self.sql("TABLE onecopy_stats" * self.is_on_volume).split())
        return [int(rows.get(name, 0)) for name in READS]

    def busy_seconds(self) -> float:
        """Of PostgreSQL, and of the clients that have ended."""
        # Until a backend is reaped, it could be missed on its way to its parent's count.
        self.sql("SELECT pg_sleep(0.1)")
        postmaster = (self.directory / "postmaster.pid").read_text().split()[0]
        return cpu_seconds(postmaster) + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    def pgbench(self, clients: int, script: str) -> tuple[float, str]:
        """Transactions a second, and a note on their CPU time and on who answered."""
        self.sql("CHECKPOINT")
        threads, before = min(clients, max(2, len(CORES) // 8)), self.reads()
        line = f"-n -M prepared {SCRIPTS[script]} -c {clients} -j {threads} -T {self.seconds} postgres"
        commit = "PGOPTIONS=--synchronous_commit=" + ("local" if script == "tpcb-local" else "on")
        busy = self.busy_seconds()
        found = re.search(r"tps = ([\d.]+)", run("env", commit, "pgbench", "-h", self.directory, *line.split()))
        if not found:
            sys.exit(f"{clients} clients took the whole run to connect; raise --seconds")
        cpu = f"{1e6 * (self.busy_seconds() - busy) / self.seconds / float(found[1]):.0f} us of CPU"
        reads = [now - then for now, then in zip(self.reads(), before)]
        note = f", {sum(reads) / self.seconds:.0f} pages/s, {reads[0] / sum(reads):.0%} from RAM" if any(reads) else ""
        return float(found[1]), cpu + note

    def bulk(self, preparation: str, statements: str) -> tuple[float, str]:
        """How often it could run in a minute."""
        self.sql(preparation)
        start = time.monotonic()
        self.sql(statements)
        return 60 / (time.monotonic() - start), ""


def workloads(options: argparse.Namespace) -> dict[str, Callable[[Instance], tuple[float, str]]]:
    every: dict[str, Callable[[Instance], tuple[float, str]]] = {
        f"{script} {clients}": partial(Instance.pgbench, clients=clients, script=script)
        for script in SCRIPTS
        for clients in options.clients
    }
    for name, preparation, statements in BULK:
        every[f"bulk {name}"] = partial(Instance.bulk, preparation=preparation, statements=statements)
    return {name: measure for name, measure in every.items() if re.search(options.only, name)}


def compare(instances: list[Instance], options: argparse.Namespace) -> None:
    speeds: dict[str, dict[str, list[float]]] = {}
    for turn in range(options.rounds):
        order = instances[turn % len(instances) :] + instances[: turn % len(instances)]
        for instance in order:
            instance.sql("VACUUM pgbench_accounts, pgbench_branches, pgbench_tellers")
            instance.pgbench(16, "select")
        for name, measure in workloads(options).items():
            for instance in order:
                speed, note = measure(instance)
                speeds.setdefault(name, {}).setdefault(instance.name, []).append(speed)
                print(f"{name:18}{instance.name:9}{speed:8.0f} {note}", file=sys.stderr)
    run("onecopy", "audit")
    print("speed: median (lowest-highest), and that of `on` over it")
    for name, by in speeds.items():
        cells = []
        for arm, runs in by.items():
            ratios = [on / other for on, other in zip(by.get("on", []), runs) if arm != "on"]
            ratio = f" x{statistics.median(ratios):.2f}" if ratios else ""
            cells.append(f"{arm} {statistics.median(runs):.0f} ({min(runs):.0f}-{max(runs):.0f}){ratio}")
        print(f"{name}:", ", ".join(cells))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--arms", nargs="+", choices=["local", "buffered", "on", "off", "lean"], default=["local", "on", "off"])
    parser.add_argument("--clients", nargs="+", type=int, default=[1, 8, 64, 200, 1000])
    parser.add_argument("--only", default="", help="a pattern for the workloads' names: select, tpcb, tpcb-local, ranges or bulk")
    parser.add_argument("--ram", type=int, default=200, help="all storage RAM, in percent of one instance's data")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scale", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=4)
    parser.add_argument("--sync-us", type=int, default=0, help="the least time of a flush, as if each process had a disk")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    if os.getuid() == 0:
        nobody = pwd.getpwnam("nobody")
        os.setgroups([])
        os.setgid(nobody.pw_gid)
        os.setuid(nobody.pw_uid)
    with contextlib.ExitStack() as cleanup:
        work = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="pg-compare-", dir="/dev/shm" if options.sync_us else "/var/tmp"))
        os.chdir(work)
        os.environ.update(HOME=work, ONECOPY_STATE=f"{work}/state", ONECOPY_CLUSTER=f"{work}/cluster/cluster.toml")
        cleanup.enter_context(cluster(options.scale * MIB_A_SCALE * options.ram // 100, options.sync_us))
        run("cc", "-O2", "-shared", "-fPIC", "-xc", "-o", "slow_disk.so", "-", text=SLOW_DISK)
        Path("ranges").write_text(RANGES.format(options.scale))
        with open("rows", "w") as rows:
            for n in range(600_000):
                print(n, n * 7919 % 100003, n * 31 % 9973, f"{n * 2654435761 % 2**32:08x}" * 10, sep="\t", file=rows)
        compare([Instance(name, options, cleanup) for name in options.arms], options)


if __name__ == "__main__":
    main()
