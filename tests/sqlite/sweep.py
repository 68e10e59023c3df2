"""Meets a fault at each VFS call of many transactions, and compares what the program is told with what is stored.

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
from ctypes import CDLL, CFUNCTYPE, POINTER, addressof, c_int, c_int64, c_void_p, cast
from pathlib import Path

from volumes import CASE, LIBRARY, answer, connect, has_ended

BATCH = 60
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
here = threading.local()


def watched(address, *arguments):
    kind = CFUNCTYPE(c_int, c_void_p, *arguments)
    method = kind(address)
    return kind(
        lambda *given: trial.call(lambda: method(*given)) if (trial := getattr(here, "trial", None)) else method(*given)
    )


def watch_the_vfs():
    """Gives what must be kept alive."""
    sqlite = CDLL("libsqlite3.so.0")
    sqlite.sqlite3_vfs_find.restype = POINTER(c_void_p)
    vfs, methods, kept = sqlite.sqlite3_vfs_find(b"onecopy"), (c_void_p * 19)(), []
    x_open, x_delete, x_access = 5, 6, 7
    transfers = (c_void_p, c_int, c_int64)
    # Read, write, truncate, sync, size, lock, unlock, check the reserved lock, and fetch.
    of_files = {
        2: transfers,
        3: transfers,
        4: [c_int64],
        5: [c_int],
        6: [c_void_p],
        7: [c_int],
        8: [c_int],
        9: [c_void_p],
    }
    of_files[17] = (c_int64, c_int, c_void_p)

    def replace(table, place, callback):
        kept.append(callback)
        table[place] = cast(callback, c_void_p)

    opening = CFUNCTYPE(c_int, c_void_p, c_void_p, POINTER(c_void_p), c_int, c_void_p)
    real_open = opening(vfs[x_open])

    def open_file(vfs, name, file, flags, granted):
        code = real_open(vfs, name, file, flags, granted)
        if name and code == 0:
            if not methods[0]:
                methods[:] = cast(file[0], POINTER(c_void_p))[: len(methods)]
                for place, arguments in of_files.items():
                    replace(methods, place, watched(methods[place], *arguments))
            file[0] = addressof(methods)
        return code

    replace(vfs, x_open, opening(open_file))
    replace(vfs, x_open, watched(vfs[x_open], c_void_p, c_void_p, c_int, c_void_p))
    replace(vfs, x_delete, watched(vfs[x_delete], c_void_p, c_int))
    replace(vfs, x_access, watched(vfs[x_access], c_void_p, c_int, c_void_p))
    connect().close()
    return kept, methods


def fill(db):
    source = sqlite3.connect(":memory:")
    source.executescript(SCHEMA)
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


class Trial:
    def __init__(self, transaction, fault_at):
        self.transaction, self.fault_at, self.calls = transaction, fault_at, 0
        self.arrived, self.struck, self.failed, self.mended = (threading.Event() for _ in range(4))

    def call(self, method):
        if self.calls == self.fault_at:
            self.arrived.set()
            self.struck.wait()
        self.calls += 1
        code = method()
        # A fault that ends at once is the worst, as no later call meets it.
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
            here.trial = self
            error = run(db, self.transaction)
        finally:
            here.trial = None
            self.arrived.set()
            self.failed.set()
        self.mended.wait()
        model = fill(sqlite3.connect(":memory:", isolation_level=None))
        assert error or not run(model, self.transaction)
        expected, wrong = contents(model), []
        later = [answer(db, "SELECT * FROM rival")] * (CASE == "pause" and self.struck.is_set()) + contents(db)
        for said, right in zip(later[::-1], [*expected[::-1], []]):
            # Only a connection that has ended may fail.
            if said != right and not has_ended(said):
                wrong.append(f"it then reads {said}, not {right}")
        db.close()
        with contextlib.closing(connect(uri)) as db:
            if (stored := contents(db)) != expected or "malformed" in (error or ""):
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
    onecopy("credential", "revoke", serials[-1])
    time.sleep(TRUST)
    yield
    issue()
    with contextlib.closing(connect("file:db?vfs=onecopy&cluster=app.toml")) as probe:
        while answer(probe, "PRAGMA user_version") != [(0,)]:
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
pool, serials, callbacks = ThreadPoolExecutor(BATCH), [], watch_the_vfs()
issue()
Path("app.toml").write_text(
    f'credential = "{Path("app.pem").resolve()}"\n' + Path(os.environ["ONECOPY_CLUSTER"]).read_text()
)
sweep()
