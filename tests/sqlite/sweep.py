"""Meets a fault at each VFS call of many transactions, and compares what the program is told with what is stored.

A fault that the next call would meet too hides a dropped error, so the storage is mended after one call has failed.

The case is one of FAULTS. Each trial has a thread and a volume. A batch of them waits at their calls for one fault.
"""

import contextlib
import json
import os
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from ctypes import CDLL, c_ulong
from functools import cache
from pathlib import Path

from calls import here
from volumes import CASE, LIBRARY, answer, connect, has_ended

BATCH = 250
PR_SET_TIMERSLACK = 29
# After so long without a renewal, the extension asks the storage whether it still has its lock.
TRUST = 2.5
SCHEMA = """
    PRAGMA page_size = 8192; PRAGMA auto_vacuum = INCREMENTAL;
    CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (100), (100);
    CREATE TABLE bulk (a); INSERT INTO bulk VALUES (zeroblob(70000));
    CREATE VIRTUAL TABLE words USING fts5 (a); INSERT INTO words VALUES ('one');
    CREATE VIRTUAL TABLE older USING fts4 (a); INSERT INTO older VALUES ('one');
    CREATE VIRTUAL TABLE boxes USING rtree (id, low, high, +name); INSERT INTO boxes VALUES (1, 1, 2, 'one');
    ANALYZE
"""
DEBIT, CREDIT = (
    f"UPDATE accounts SET balance = balance {it}" for it in ["- 50 WHERE rowid = 1", "+ 50 WHERE rowid = 2"]
)
SPILL = "PRAGMA cache_size = 1; UPDATE bulk SET a = zeroblob(90000)"
# The connection first waits until it takes itself for the only one.
ALONE = "/* alone */"
SAVEPOINT = "SAVEPOINT s; CREATE TABLE undone (a); ROLLBACK TO s; RELEASE s"


def transfer(begin, middle):
    return f"{begin}; {DEBIT}; {middle}; {CREDIT}"


TRANSACTIONS = [
    *(transfer(f"PRAGMA journal_mode = {mode}; BEGIN", SPILL) for mode in ["DELETE", "TRUNCATE", "PERSIST"]),
    transfer("BEGIN EXCLUSIVE", SAVEPOINT),
    transfer("BEGIN EXCLUSIVE", "ALTER TABLE accounts ADD COLUMN currency"),
    transfer("BEGIN IMMEDIATE", "INSERT INTO older VALUES ('two')"),
    # No later statement reports what the last one has passed over.
    f"BEGIN EXCLUSIVE; {DEBIT}; ANALYZE accounts",
    f"BEGIN EXCLUSIVE; {DEBIT}; PRAGMA table_list",
    f"BEGIN EXCLUSIVE; {DEBIT}; UPDATE words SET a = 'two'",
    "BEGIN EXCLUSIVE; CREATE TABLE more (a); INSERT INTO boxes VALUES (2, 3, 4, 'two'); DELETE FROM boxes WHERE id = 1",
    "INSERT INTO boxes VALUES (2, 3, 4, 'two')",
    "INSERT INTO words VALUES ('two')",
    f"PRAGMA journal_mode = TRUNCATE; BEGIN; PRAGMA user_version = 9; {DEBIT}; ROLLBACK",
    # These store no journal.
    *(f"{ALONE}; PRAGMA journal_mode = {mode}; BEGIN; {DEBIT}; {CREDIT}" for mode in ["DELETE", "TRUNCATE", "PERSIST"]),
    f"{ALONE}; INSERT INTO words VALUES ('two')",
]
QUERIES = [
    "SELECT * FROM accounts",
    "SELECT length(a) FROM bulk",
    "SELECT a FROM words WHERE words MATCH 'one OR two'",
    "SELECT a FROM older WHERE older MATCH 'one OR two'",
    "SELECT name FROM boxes WHERE id IN (1, 2)",
    "SELECT name FROM sqlite_master WHERE name IN ('more', 'undone')",
    "PRAGMA user_version",
    "PRAGMA integrity_check",
]
RIVAL = f"""
import sqlite3, sys
from concurrent.futures import ThreadPoolExecutor
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension({LIBRARY!r})
def commit(number):
    db = sqlite3.connect(f"file:sweep{{number}}?vfs=onecopy", uri=True, isolation_level=None, timeout=60)
    db.execute("CREATE TABLE rival (a)")
    db.close()
list(ThreadPoolExecutor({BATCH}).map(commit, range(int(sys.argv[1]))))
"""


def make_image():
    db = sqlite3.connect(":memory:")
    db.executescript(SCHEMA)
    return db.serialize()


def fill(db):
    source = sqlite3.connect(":memory:")
    source.deserialize(IMAGE)
    source.backup(db)
    return db


def run(db, transaction):
    """Gives the first error, after which it rolls back as a program would."""
    try:
        for sql in transaction.split("; "):
            db.execute(sql).fetchall()
        db.commit()
    except sqlite3.Error as error:
        with contextlib.suppress(sqlite3.Error):
            db.rollback()
        return str(error)


def contents(db):
    return [answer(db, sql) for sql in QUERIES]


@cache
def outcome_on_a_file(transaction):
    model = fill(sqlite3.connect(":memory:", isolation_level=None))
    assert not (transaction and run(model, transaction))
    return contents(model)


class Trial:
    def __init__(self, transaction, fault_at):
        self.transaction, self.fault_at, self.calls = transaction, fault_at, 0
        self.arrived, self.struck, self.failed, self.mended = (threading.Event() for _ in range(4))

    def call(self, _, method):
        if self.calls == self.fault_at:
            self.arrived.set()
            self.struck.wait()
        self.calls += 1
        code = method()
        if self.struck.is_set() and code not in (sqlite3.SQLITE_OK, sqlite3.SQLITE_IOERR_SHORT_READ):
            self.failed.set()
            self.mended.wait()
        return code

    def run(self, number):
        """Gives the error that the program got, and what was wrong."""
        uri = f"file:sweep{number}?vfs=onecopy"
        try:
            fill(connect(uri)).close()
            db = connect(f"{uri}&cluster=app.toml")
            db.execute("PRAGMA secure_delete = OFF").fetchall()
            time.sleep(self.transaction.startswith(ALONE))
            here.watcher = self.call
            error = run(db, self.transaction)
        finally:
            here.watcher = None
            self.arrived.set()
            self.failed.set()
        self.mended.wait()
        expected, wrong = outcome_on_a_file(None if error else self.transaction), []
        if error and not has_ended(error) and not error.startswith("vtable constructor failed"):
            wrong.append("that is no error of storage")
        has_rival = CASE == "pause" and self.struck.is_set()
        later = [answer(db, "SELECT count(*) FROM sqlite_master WHERE name = 'rival'"), *contents(db)]
        # It has ended or it has not. A transaction that has committed never ends it.
        may_end = error or self.transaction.endswith("ROLLBACK")
        if later != [[(int(has_rival),)], *expected] and not (may_end and all(map(has_ended, later))):
            wrong.append(f"it then reads {later}")
        db.close()
        with contextlib.closing(connect(uri)) as db:
            db.execute("BEGIN")
            if (stored := contents(db)) != expected:
                wrong.append(f"the volume has {stored}")
        return error, [f"{self.transaction}, call {self.fault_at}: told {error}, and {it}" for it in wrong]


def onecopy(*words):
    return json.loads(subprocess.check_output([os.environ["ONECOPY_BINARY"], *words, "--json"]))


def issue():
    volumes = ",".join(["db", *(f"sweep{it}" for it in range(BATCH))])
    issued = onecopy("credential", "issue", "node", "app", "--volumes", volumes)
    os.replace(shutil.copy(issued["file"], "new.pem"), "app.pem")
    serials.append(issued["serial"])


@contextlib.contextmanager
def pause(volumes):
    freeze = f'kill -STOP {os.getpid()}; "$@"; status=$?; kill -CONT {os.getpid()}; exit $status'
    subprocess.run(["sh", "-c", freeze, "sh", sys.executable, "-c", RIVAL, str(volumes)], check=True)
    yield


@contextlib.contextmanager
def revocation(_):
    # Opened now, it shares the trials' links. Each takes up the new credential by itself, so it writes to many shards.
    with contextlib.closing(connect("file:db?vfs=onecopy&cluster=app.toml")) as probe:
        probe.executescript("CREATE TABLE IF NOT EXISTS probe (a); DELETE FROM probe")
        onecopy("credential", "revoke", serials[-1])
        time.sleep(TRUST)
        yield
        issue()
        while (said := answer(probe, "INSERT INTO probe VALUES (zeroblob(4000000))")) != []:
            assert said == "disk I/O error", said
            time.sleep(0.1)


FAULTS = {"pause": pause, "revocation": revocation}


def run_batch(trials):
    outcomes = pool.map(Trial.run, trials, range(BATCH))
    for trial in trials:
        trial.arrived.wait()
    with FAULTS[CASE](len(trials)):
        for trial in trials:
            trial.struck.set()
        # Some calls wait for the fault's end, which is as right as to fail.
        deadline = time.monotonic() + 1
        for trial in trials:
            trial.failed.wait(deadline - time.monotonic())
    for trial in trials:
        trial.mended.set()
    return list(outcomes)


def count_calls(transaction, number):
    trial = Trial(transaction, None)
    trial.mended.set()
    assert (outcome := trial.run(number)) == (None, []), outcome
    return trial.calls


def sweep():
    list(pool.map(lambda it: onecopy("volume", "create", f"sweep{it}", "--size", "64MiB"), range(BATCH)))
    counts = pool.map(count_calls, TRANSACTIONS, range(BATCH))
    trials = [Trial(transaction, call) for transaction, count in zip(TRANSACTIONS, counts) for call in range(count)]
    outcomes = [it for first in range(0, len(trials), BATCH) for it in run_batch(trials[first : first + BATCH])]
    told, wrong = Counter(error for error, _ in outcomes), [line for _, lines in outcomes for line in lines]
    print(f"{len(trials)} trials were told {told}", *wrong, sep="\n", flush=True)
    assert not wrong and 0 < told[None] < len(trials) / 2


# The trials' threads would keep a failed run from ending.
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(1))
# Hundreds of threads that wake every few milliseconds would use up the cores.
sys.setswitchinterval(1)
CDLL(None).prctl(PR_SET_TIMERSLACK, c_ulong(20_000_000))
IMAGE = make_image()
pool, serials = ThreadPoolExecutor(BATCH), []
issue()
Path("app.toml").write_text(
    f'credential = "{Path("app.pem").resolve()}"\n' + Path(os.environ["ONECOPY_CLUSTER"]).read_text()
)
sweep()
