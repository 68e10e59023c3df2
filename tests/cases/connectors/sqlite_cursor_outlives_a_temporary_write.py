"""A reader with a read-only credential takes the first row of an INSERT INTO a plain temporary table ... RETURNING, and rebinds its
cursor variable to a query. There is no fault and no failed statement. Must hold: the query gives its rows.
With `control` all returned rows are fetched."""

from sqlite_rig import *

cluster()
create("app", "CREATE TABLE goods AS SELECT value id, zeroblob(200) name FROM generate_series(1, 5000)")
oc("credential", "issue", "node", "reader", "--volumes", "app", "--read-only", check=True)
os.environ["ONECOPY_CREDENTIAL"] = f"{DIR}/credentials/node-reader.pem"
db = connect("app")
db.execute("CREATE TEMP TABLE picked (id)")
cursor = db.execute("INSERT INTO picked SELECT id FROM goods LIMIT 3 RETURNING id")
cursor.fetchall() if CONTROL else cursor.fetchone()
try:
    cursor = db.execute("SELECT * FROM goods")
    rows = len(cursor.fetchall())
except sqlite3.Error as error:
    rows = error
db.close()
print("the query gives", rows)
sys.exit(rows != 5000)
