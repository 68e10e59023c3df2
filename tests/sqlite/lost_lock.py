"""Loses a lock on a volume, and goes on with a local file. Usage: lost_lock.py LIBRARY CASE.

The case `hook` commits to the file under a commit hook of its own. The others read it: `shared` through a cache that
it made, `joined` through another's, `memory` and `memdb` in memory, and `trace` as `shared` under a trace of its own.
As `shared`, `cursor` has one open meanwhile, `table` has read another table before, and `schema` has prepared its
query before another connection makes a table.
"""

import ctypes
import os
import sqlite3
import subprocess
import sys

library, case = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(library)
sqlite, db = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
READ_WRITE_CREATE_URI, ROW, DONE = 0x46, 100, 101
assert sqlite.sqlite3_open_v2(b"db", ctypes.byref(db), READ_WRITE_CREATE_URI, b"onecopy") == 0


def succeeds(sql):
    return sqlite.sqlite3_exec(db, sql.encode(), None, None, None) == 0


def prepare(sql):
    statement = ctypes.c_void_p()
    assert sqlite.sqlite3_prepare_v2(db, sql.encode(), -1, ctypes.byref(statement), None) == 0
    return statement


def runs(statement):
    result = sqlite.sqlite3_step(statement)
    sqlite.sqlite3_reset(statement)
    return result in [ROW, DONE]


uri = {
    "hook": "file:local.db?vfs=unix&cache=private",
    "memory": "file:local?vfs=unix&mode=memory&cache=shared",
    "memdb": "file:/local?vfs=memdb",
}.get(case, "file:local.db?vfs=unix&cache=shared")
first = sqlite3.connect(uri, uri=True) if case == "joined" else None
allow = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)(lambda _: 0)
if case == "hook":
    sqlite.sqlite3_commit_hook(db, allow, None)
if case == "trace":
    sqlite.sqlite3_trace_v2(db, 1, allow, None)
assert succeeds(f"ATTACH '{uri}' AS local; CREATE TABLE local.t (x); BEGIN; SELECT * FROM transfers")
if case == "hook":
    assert succeeds("INSERT INTO t VALUES (1)")
other = sqlite3.connect(uri, uri=True, isolation_level=None)
query, cursor = prepare("SELECT * FROM t"), prepare("SELECT * FROM accounts")
if case == "cursor":
    assert sqlite.sqlite3_step(cursor) == ROW
if case in ["table", "schema"]:
    other.execute("CREATE TABLE another (x)")
if case == "table":
    assert succeeds("SELECT * FROM another")
    assert runs(query)
if case != "hook":
    other.executescript("BEGIN; SELECT * FROM t")

writer = ["sqlite3", ":memory:", f".load {library}", ".open file:db?vfs=onecopy", ".timeout 60000"]
freeze = f'kill -STOP {os.getpid()}; "$@"; status=$?; kill -CONT {os.getpid()}; exit $status'
subprocess.run(["sh", "-c", freeze, "sh", *writer, "INSERT INTO transfers VALUES (1)"], check=True)

is_allowed = succeeds("COMMIT") if case == "hook" else runs(query) or runs(query) or succeeds("SELECT * FROM t")
print("allowed" if is_allowed else "refused")
assert case == "hook" or succeeds("ROLLBACK; SELECT 1"), "it could not roll back"
sqlite.sqlite3_finalize(cursor)
assert case == "hook" or (succeeds("SELECT * FROM transfers, t") and runs(query))
sqlite.sqlite3_finalize(query)
sqlite.sqlite3_close(db)
assert other.execute("SELECT * FROM t").fetchall() == []
