"""Loses a lock on a volume, and goes on with a local database. Usage: lost_lock.py LIBRARY WORD...

- The database is a shared cache that it made, or `joined`, or `private`, or in memory by `memory` or `memdb`.
- It sets a `hook`, `trace` or `progress` handler of its own.
- It runs a query, a `pragma` or one of an `rtree`, opens a `blob`, or runs a `write`. With `commit` it has written before.
- With `cursor` one is open meanwhile, with `table` it has read another table before, and with `schema` another
  connection makes a table after the query is prepared. With `unfinished` a write to a file with no journal is open.
- It freezes between statements, or while the query is `waiting` for the database or is `prepared` anew.
  With `second`, its busy handler queries another connection.
"""

import ctypes
import os
import sqlite3
import subprocess
import sys

library, *case = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(library)
sqlite, db = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
READ_WRITE_CREATE_URI, ROW, DONE = 0x46, 100, 101
Callback = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)
assert sqlite.sqlite3_open_v2(b"db", ctypes.byref(db), READ_WRITE_CREATE_URI, b"onecopy") == 0


def choose(choices, default):
    return next((choices[word] for word in case if word in choices), default)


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


def reads():
    if "blob" not in case:
        return runs(query)
    blob = ctypes.c_void_p()
    result = sqlite.sqlite3_blob_open(db, b"local", b"t", b"x", ctypes.c_int64(1), 0, ctypes.byref(blob))
    sqlite.sqlite3_blob_close(blob)
    return result == 0


def lose_the_lock():
    if not freezes:
        writer = ["sqlite3", ":memory:", f".load {library}", ".open file:db?vfs=onecopy", ".timeout 60000"]
        freeze = f'kill -STOP {os.getpid()}; "$@"; status=$?; kill -CONT {os.getpid()}; exit $status'
        command = ["sh", "-c", freeze, "sh", *writer, "INSERT INTO transfers VALUES (1)"]
        freezes.append(subprocess.run(command, check=True))


@Callback
def on_busy(_):
    lose_the_lock()
    other.execute("COMMIT")
    if "second" in case:
        second = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)
        second.executescript("ATTACH ':memory:' AS m; BEGIN; SELECT * FROM transfers; SELECT * FROM transfers")
        second.close()
    return 1


@Callback
def on_prepare(_):
    if has_begun:
        lose_the_lock()
    return 0


uris = {
    "private": "file:local.db?vfs=unix&cache=private",
    "memory": "file:local?vfs=unix&mode=memory&cache=shared",
    "memdb": "file:/local?vfs=memdb",
}
uri, freezes, has_begun = choose(uris, "file:local.db?vfs=unix&cache=shared"), [], False
first = sqlite3.connect(uri, uri=True) if "joined" in case else None
allow = Callback(lambda _: 0)
if "hook" in case:
    sqlite.sqlite3_commit_hook(db, allow, None)
if "trace" in case:
    sqlite.sqlite3_trace_v2(db, 1, allow, None)
if "progress" in case:
    sqlite.sqlite3_progress_handler(db, 1000, allow, None)
if "prepared" in case:
    sqlite.sqlite3_set_authorizer(db, on_prepare, None)
assert succeeds(f"ATTACH '{uri}' AS local; CREATE TABLE local.t AS SELECT 'kept' AS x")
if "rtree" in case:
    assert succeeds("CREATE VIRTUAL TABLE local.r USING rtree (id, low, high); INSERT INTO r VALUES (1, 1, 2)")
other = sqlite3.connect(uri, uri=True, isolation_level=None)
statements = {
    "pragma": "PRAGMA local.user_version",
    "rtree": "SELECT id FROM r WHERE low < 9",
    "write": "INSERT INTO t SELECT * FROM t",
}
query, cursor = prepare(choose(statements, "SELECT * FROM t")), prepare("SELECT * FROM accounts")
if "unfinished" in case:
    assert succeeds("ATTACH 'file:bare.db?vfs=unix' AS bare; PRAGMA bare.journal_mode = OFF; CREATE TABLE bare.u (x)")
    sqlite.sqlite3_finalize(cursor)
    cursor = prepare("INSERT INTO u VALUES (1), (2) RETURNING x")
assert succeeds("BEGIN; SELECT * FROM transfers")
if "commit" in case:
    assert succeeds("INSERT INTO t VALUES (1)")
if "cursor" in case or "unfinished" in case:
    assert sqlite.sqlite3_step(cursor) == ROW
if "table" in case or "schema" in case:
    other.execute("CREATE TABLE another (x)")
if "table" in case:
    assert succeeds("SELECT * FROM another")
    assert runs(query)

if "waiting" in case:
    sqlite.sqlite3_busy_handler(db, on_busy, None)
    other.execute("BEGIN EXCLUSIVE")
elif "prepared" in case:
    other.executescript("BEGIN; SELECT * FROM t")
    has_begun = True
else:
    if "commit" not in case and "write" not in case:
        other.executescript("BEGIN; SELECT * FROM t")
    lose_the_lock()

if "commit" in case:
    is_allowed = succeeds("COMMIT")
elif "write" in case:
    is_allowed = runs(query)
else:
    is_allowed = reads() or reads() or succeeds("SELECT * FROM t")
assert freezes, "it did not freeze"
print("allowed" if is_allowed else "refused")
if not (is_allowed and ("commit" in case or "unfinished" in case)):
    has_ended = not is_allowed and ("commit" in case or "write" in case)
    assert sqlite.sqlite3_get_autocommit(db) if has_ended else succeeds("ROLLBACK; SELECT 1"), "it did not roll back"
    assert other.execute("SELECT * FROM t").fetchall() == [("kept",)]
    sqlite.sqlite3_reset(cursor)
    assert succeeds("SELECT * FROM transfers, t") and reads()
sqlite.sqlite3_finalize(cursor)
sqlite.sqlite3_finalize(query)
sqlite.sqlite3_close(db)
