"""`.clone` onto a volume must lose no row, or end the shell with status 1.

The target's name is misspelt, or the credential is read-only. The control has neither.
"""

from sqlite_rig import *

cluster()
oc("volume", "create", "app", "--size", "1GiB", check=True)
oc("credential", "issue", "node", "reader", "--volumes", "app", "--read-only", check=True)
subprocess.run(["sqlite3", "local.db", "CREATE TABLE t AS SELECT value FROM generate_series(1, 1000)"], check=True)


def is_silently_short(volume, **environment):
    words = ["sqlite3", "-bail", "local.db", f".load {LIB}", f".clone file:{volume}?vfs=onecopy"]
    status = subprocess.run(words, capture_output=True, env=os.environ | environment).returncode
    db = connect("app")
    rows = answer(db, "SELECT count(*) FROM t")
    db.close()
    print(f"a clone to {volume} {list(environment)} exits {status}, and the volume has {rows}")
    return status == 0 and rows != [(1000,)]


if CONTROL:
    finish(int(is_silently_short("app")), 1)
finish(is_silently_short("apq") + is_silently_short("app", ONECOPY_CREDENTIAL=f"{DIR}/credentials/node-reader.pem"), 2)
