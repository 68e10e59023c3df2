"""Shares a database between two releases' extensions, whose processes are frozen and killed in turn.

Usage: share.py LIBRARY OTHER_LIBRARY VOLUME SECONDS, with ONECOPY_CLUSTER set and the volume empty.
"""

import itertools
import multiprocessing
import os
import random
import signal
import sqlite3
import sys
import time
from collections import Counter

*LIBRARIES, VOLUME, SECONDS = sys.argv[1:]
ACCOUNTS = 400
# By worker. Each is the last transfer that it was told had committed, and how many it was told had not.
told, refused = (multiprocessing.RawArray("q", 4) for _ in range(2))


def connect(library):
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(library)
    return sqlite3.connect(f"file:{VOLUME}?vfs=onecopy", uri=True, isolation_level=None, timeout=30)


def audit(db):
    """Gives each worker's last transfer, which must not be older than what it had been told."""
    least = list(told)
    db.execute("BEGIN")
    last = [it for (it,) in db.execute("SELECT last FROM workers").fetchall()]
    assert db.execute("SELECT sum(balance) FROM accounts").fetchall() == [(100 * ACCOUNTS,)]
    db.execute("COMMIT")
    assert all(stored >= known for stored, known in zip(last, least)), (last, least)
    return last


def work(worker):
    failed = None
    while True:
        db = connect(LIBRARIES[worker % 2])
        try:
            db.executescript(f"PRAGMA journal_mode = {random.choice(['DELETE', 'TRUNCATE', 'PERSIST'])}")
            while True:
                number = audit(db)[worker] + 1
                assert failed in (None, number), "a transfer that failed has committed"
                first, failed = random.randrange(ACCOUNTS - 200), number
                db.executescript(f"""
                    PRAGMA cache_size = {random.choice([4, 2000])}; BEGIN IMMEDIATE;
                    UPDATE accounts SET balance = balance - 1 WHERE rowid > {first} AND rowid <= {first + 100};
                    UPDATE workers SET last = {number} WHERE rowid = {worker + 1};
                    UPDATE accounts SET balance = balance + 1 WHERE rowid > {first + 100} AND rowid <= {first + 200};
                    COMMIT""")
                told[worker], failed = number, None
                time.sleep(random.random() / 20)
        except sqlite3.Error as error:
            if error.sqlite_errorcode & 255 in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                raise
            refused[worker] += 1
        db.close()


def set_up():
    connect(LIBRARIES[1]).executescript(f"""
        CREATE TABLE workers (last); INSERT INTO workers VALUES (0), (0), (0), (0);
        CREATE TABLE accounts AS WITH n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT {ACCOUNTS})
        SELECT 100 AS balance, randomblob(900) FROM n""")


def check(library):
    db = connect(library)
    audit(db)
    assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def start(function, *arguments):
    """A process can load only one of the libraries."""
    process = multiprocessing.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def run(function, *arguments):
    (process := start(function, *arguments)).join()
    assert process.exitcode == 0


run(set_up)
workers, faults, end = [start(work, it) for it in range(4)], Counter(), time.monotonic() + int(SECONDS)
for victim in itertools.takewhile(lambda _: time.monotonic() < end, itertools.cycle(range(4))):
    time.sleep(random.uniform(0.5, 1))
    assert all(it.is_alive() for it in workers)
    os.kill(workers[victim].pid, fault := random.choice([signal.SIGSTOP, signal.SIGKILL]))
    faults[fault.name] += 1
    time.sleep(3.5)
    if fault == signal.SIGSTOP:
        os.kill(workers[victim].pid, signal.SIGCONT)
    else:
        workers[victim] = start(work, victim)
assert all(it.is_alive() for it in workers) and all(told)
for process in workers:
    process.kill()
for library in LIBRARIES:
    run(check, library)
print(f"committed {list(told)}, refused {list(refused)}, {faults}")
