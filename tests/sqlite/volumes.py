"""Loads the extension for a script whose arguments are LIBRARY READ_ONLY_CLUSTER_FILE CASE."""

import importlib
import os
import re
import sqlite3
import subprocess
import sys

LIBRARY, READ_ONLY_CLUSTER, CASE = sys.argv[1:]
WRITABLE = "file:db?vfs=onecopy"
READ_ONLY = f"{WRITABLE}&cluster={READ_ONLY_CLUSTER}"
if CASE.startswith("older_"):
    CASE, sys.argv[1] = CASE.removeprefix("older_"), f"{LIBRARY}.so"
    importlib.import_module("as_older")
else:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(LIBRARY)


def connect(uri: str = WRITABLE) -> sqlite3.Connection:
    return sqlite3.connect(uri, uri=True, isolation_level=None, timeout=60)


def freeze_during(sql: str) -> None:
    """Another process runs `sql`, and so breaks this one's locks."""
    writer = ["sqlite3", ":memory:", f".load {LIBRARY}", f".open {WRITABLE}", ".timeout 60000", sql]
    freeze = f'kill -STOP {os.getpid()}; "$@"; status=$?; kill -CONT {os.getpid()}; exit $status'
    subprocess.run(["sh", "-c", freeze, "sh", *writer], check=True)


def answer(db: sqlite3.Connection, sql: str) -> list | str:
    """The rows, or the error."""
    try:
        return db.execute(sql).fetchall()
    except sqlite3.DatabaseError as error:
        # Python has no narrower class for a denial, nor for damage, which must fail the test.
        if type(error) is sqlite3.DatabaseError and error.sqlite_errorcode != sqlite3.SQLITE_AUTH:
            raise
        return str(error)


def has_ended(said: list | str) -> bool:
    """Whether it is what the manual says of a connection that an error has ended."""
    words = "disk I/O error|query aborted|interrupted|not authorized|authorization denied|access to .* is prohibited|onecopy: .*"
    return isinstance(said, str) and re.fullmatch(words, said) is not None
