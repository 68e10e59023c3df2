"""A program with a read-only credential fills a temporary full-text table from the volume, and the statement breaks a constraint.
It has no transaction and no cursor open. Another process commits a new price. There is no fault.

Must hold: a new query gives the new price, or an error.
With `control` the statement breaks no constraint."""

from sqlite_rig import *

cluster()
last = 3 if CONTROL else 2
create(
    "app",
    f"CREATE TABLE goods (id, name, price); INSERT INTO goods VALUES (1, 'a', 10), (2, 'b', 10), ({last}, 'c', 10)",
)
oc("credential", "issue", "node", "reader", "--volumes", "app", "--read-only", check=True)
os.environ["ONECOPY_CREDENTIAL"] = f"{DIR}/credentials/node-reader.pem"
db = connect("app")
db.execute("CREATE VIRTUAL TABLE temp.found USING fts5 (body)")
print("filling it gives", answer(db, "INSERT INTO found (rowid, body) SELECT id, name FROM goods"))
del os.environ["ONECOPY_CREDENTIAL"]
subprocess.run(shell("app", "UPDATE goods SET price = 20"), check=True)
price = answer(db, "SELECT price FROM goods WHERE id = 1")
db.close()
print(f"after another's commit of 20, a new query gives {price}")
sys.exit(1 if price == [(10,)] else 0)
