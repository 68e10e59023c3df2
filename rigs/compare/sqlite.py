#!/usr/bin/python3
"""Times SQLite on a local file and on each build's volume, in turn, and prints medians and ranges in ms.

All data is on tmpfs, behind the same least times for a read and a flush, and each connection caches 16 MiB.
"""

import argparse
import contextlib
import json
import os
import random
import sqlite3
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

ROWS, READ_US = 400_000, 250
FILL = f"""CREATE TABLE t (id INTEGER PRIMARY KEY, n, body);
WITH RECURSIVE up (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM up LIMIT {ROWS})
INSERT INTO t SELECT id, 0, randomblob(20 + id * 7919 % 300) FROM up"""


def busy_row() -> int:
    """A few rows are far busier than the rest, and lie all over the table."""
    return int(ROWS ** random.random()) * 7919 % ROWS + 1


def mean_ms(count: int, call: Callable[[], object]) -> float:
    start = time.monotonic()
    for _ in range(count):
        call()
    return 1000 * (time.monotonic() - start) / count


def measure(uri: str, library: str | None = None) -> dict[str, float]:
    if library:
        loader = sqlite3.connect(":memory:")
        loader.enable_load_extension(True)
        loader.load_extension(library)
    db = sqlite3.connect(uri, uri=True, isolation_level=None)
    db.executescript(f"PRAGMA page_size = 8192; {'' if library else 'PRAGMA cache_size = -16384;'} {FILL}")

    def query() -> None:
        row = busy_row()
        assert db.execute("SELECT length(body) FROM t WHERE id = ?", [row]).fetchall() == [(20 + row * 7919 % 300,)]

    def scan() -> None:
        assert db.execute("SELECT count(*), sum(n) FROM t").fetchall() == [(ROWS, commits)]

    commits = 200
    mean_ms(20_000, query)
    times = {"a point query": mean_ms(20_000, query)}
    times["a commit of one row"] = mean_ms(commits, lambda: db.execute("UPDATE t SET n = n + 1 WHERE id = ?", [busy_row()]))
    times["a scan"] = mean_ms(1, scan)
    db.close()
    return times


@contextlib.contextmanager
def contender(build: Path | None, work: str, sync_us: int) -> Iterator[tuple[list[str], dict[str, str]]]:
    """The arguments of `measure`, and the environment that it needs."""
    if not build:
        shim = f"{work}/slow_disk.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("slow_disk.c")], check=True)
        times = {"SLOW_FLUSH_US": str(sync_us), "SLOW_READ_US": str(READ_US), "SLOW_CACHED_READS": "1"}
        yield [f"file:{work}/local.db"], {"LD_PRELOAD": shim, **times}
        return
    flags = f"up --dir {work} --flash-latency {READ_US}us --sync-latency {sync_us}us"
    with subprocess.Popen([build, *flags.split()], stdout=subprocess.PIPE, text=True) as cluster:
        try:
            assert any(line.startswith("ready") for line in cluster.stdout or []), "the cluster did not start"
            create = f"--cluster {work}/cluster.toml volume create db --size 4GiB"
            subprocess.run([build, *create.split()], check=True, stdout=subprocess.DEVNULL)
            yield [f"file:db?vfs=onecopy&pool=16MiB&cluster={work}/cluster.toml", f"{build.parent}/libonecopy_sqlite"], {}
        finally:
            cluster.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", type=Path, help="paths of `onecopy`, each with its SQLite extension beside it")
    parser.add_argument("--sync-us", type=int, default=500, help="the least time of a flush")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    found: dict[str, dict[str, list[float]]] = {}
    for build in [None, *(it.resolve() for it in options.builds)] * options.runs:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as work, contender(build, work, options.sync_us) as (words, more):
            # A process can load only one build's extension.
            output = subprocess.check_output([sys.executable, __file__, "measure", *words], env=os.environ | more)
        for name, ms in json.loads(output).items():
            found.setdefault(name, {}).setdefault(str(build or "a local file"), []).append(ms)
    for name, by in found.items():
        cells = (f"{who} {statistics.median(ms):.3f} ({min(ms):.3f}-{max(ms):.3f})" for who, ms in by.items())
        print(f"{name}:", ", ".join(cells))


if __name__ == "__main__":
    if sys.argv[1:2] == ["measure"]:
        print(json.dumps(measure(*sys.argv[2:])))
    else:
        main()
