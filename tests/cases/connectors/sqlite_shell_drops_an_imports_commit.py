"""`sqlite3 -bail` imports a CSV stream with `.import`, and then marks it as loaded. It is paused for a few seconds meanwhile, and another
process writes, so it loses its lock. The shell drops the result of the import's own COMMIT.

Must hold: the rows are stored, or the shell exits with an error and has not marked them as loaded.
With `control` it is not paused."""

from sqlite_rig import *

ROWS = 1000
cluster()
create("app", "CREATE TABLE orders (id, name); CREATE TABLE loaded (file); CREATE TABLE notes (a)")
os.mkfifo("orders.csv")
importer = spawn("import", *shell("app", ".import --csv orders.csv orders", "INSERT INTO loaded VALUES ('orders.csv')"))
with open("orders.csv", "w") as stream:
    stream.writelines(f"{k},name\n" for k in range(ROWS // 2))
    stream.flush()
    time.sleep(2)
    if not CONTROL:
        importer.send_signal(signal.SIGSTOP)
        subprocess.run(shell("app", "INSERT INTO notes VALUES (1)"), check=True)
        importer.send_signal(signal.SIGCONT)
    stream.writelines(f"{k},name\n" for k in range(ROWS // 2, ROWS))
code = importer.wait()
db = connect("app")
[(rows, marks)] = answer(db, "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM loaded)")
db.close()
print("standard error:", last_words("import", 3))
print(f"the shell exits with {code}; {rows} of {ROWS} rows are stored, and {marks} file is marked as loaded")
sys.exit(1 if rows < ROWS and (code == 0 or marks) else 0)
