"""A database with ordinary tables has been analyzed. An exclusive transaction takes 50 from one account. Its process is paused while
another commits, so it loses its lock. It then adds a column, gives 50 to another account, and commits.

Must hold: the woken writer gets an error, and has changed nothing.
With `control` the database has not been analyzed."""

from sqlite_rig import *

cluster()
create(
    "app",
    "CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (100), (100); CREATE TABLE notes (a);"
    + ("" if CONTROL else "ANALYZE"),
)
db = connect("app")
try:
    db.execute("BEGIN EXCLUSIVE")
    db.execute("UPDATE accounts SET balance = balance - 50 WHERE rowid = 1")
    freeze_during("app", "INSERT INTO notes VALUES (1)")
    db.execute("ALTER TABLE accounts ADD COLUMN currency")
    db.execute("UPDATE accounts SET balance = balance + 50 WHERE rowid = 2")
    db.commit()
    told = "no error"
except sqlite3.Error as error:
    told = str(error)
db.close()

db = connect("app")
balances = [balance for (balance,) in db.execute("SELECT balance FROM accounts")]
db.close()
print(f"the program got {told}, and the balances are {balances}, which sum to {sum(balances)} of 200")
sys.exit(0 if told != "no error" and balances == [100, 100] else 1)
