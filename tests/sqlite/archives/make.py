"""Archives a release's databases, each as the raw image of its volume. Usage: make.py BUILD_DIRECTORY ARCHIVE.

Each has a table of notes, and their count as its `user_version`. Those that were killed had begun to blank the notes.
The last note of `unfinished` is committed, and not yet in its place.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

BUILD, ARCHIVE = (Path(it).resolve() for it in sys.argv[1:])
# With 2,024 rows, the database has all but one of the blocks that a volume of 4 MiB gives it.
DATABASES = {"closed": 300, "killed": 300, "full-closed": 2024, "full-killed": 2024, "unfinished": 299}
# It has been alone for long enough to commit without a journal.
LAST_COMMIT = """
import os, signal, sqlite3, sys, time
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
db = sqlite3.connect("file:unfinished?vfs=onecopy", uri=True, isolation_level=None)
db.executescript("BEGIN; INSERT INTO notes VALUES (300, printf('%1000d', 300)); PRAGMA user_version = 300")
time.sleep(1)
db.execute("COMMIT")
os.kill(os.getpid(), signal.SIGKILL)
"""


def onecopy(*words: str) -> None:
    subprocess.run([BUILD / "onecopy", *words], check=True)


def make(name: str, rows: int) -> None:
    onecopy("volume", "create", name, "--size", "4MiB")
    lines = [
        f".load {BUILD}/libonecopy_sqlite",
        f".open file:{name}?vfs=onecopy",
        f"CREATE TABLE notes (id INTEGER PRIMARY KEY, body); PRAGMA user_version = {rows}",
        f"INSERT INTO notes SELECT value, printf('%1000d', value) FROM generate_series(1, {rows})",
    ]
    is_killed = name.endswith("killed")
    if is_killed:
        blank = f"UPDATE notes SET body = printf('%1000d', 0) WHERE id < {rows} * 0.9"
        lines += [f"PRAGMA cache_size = 8; BEGIN; {blank}", ".shell kill -KILL $PPID"]
    assert subprocess.run(["sqlite3", "-bail", ":memory:", *lines], check=False).returncode == -9 * is_killed
    if name == "unfinished":
        subprocess.run(["/usr/bin/python3", "-c", LAST_COMMIT, BUILD / "libonecopy_sqlite"], check=False)
    onecopy("volume", "export", "--raw", name, name)
    assert Path(name).read_bytes().count(b"%1000d" % 300) == 1


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    os.environ["ONECOPY_CLUSTER"] = f"{directory}/cluster/cluster.toml"
    up = [BUILD / "onecopy", "up", "--dir", "cluster", "--ram", "16MiB"]
    with subprocess.Popen(up, stdout=subprocess.PIPE, text=True) as cluster:
        try:
            assert any(line.startswith("ready") for line in cluster.stdout)
            for database in DATABASES.items():
                make(*database)
        finally:
            cluster.terminate()
    subprocess.run(["tar", "--create", "--gzip", "--sparse", "--numeric-owner", "--file", ARCHIVE, *DATABASES], check=True)
