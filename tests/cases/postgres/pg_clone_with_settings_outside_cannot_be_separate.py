"""An instance keeps its settings outside its data directory, as Debian's does. The manual says that after `rebuild` "you supply anything
outside the directory". But for a clone, `rebuild` runs PostgreSQL at once, in a directory that had to be empty, and has no way to be
given the settings. So it fails, on the original's own host too, and again on each new clone.
Must hold: `rebuild --separate` gives an instance with every commit of the snapshot.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the settings stay in the directory."""

from pg_replicas import *

small_cluster()
pg = Postgres("pg", volume=new_volume("pg"))
must("mkdir", "etc")
must("cp" if CONTROL else "mv", "pg/postgresql.conf", "pg/pg_hba.conf", "pg/pg_ident.conf", "etc")
outside = f"-c config_file={DIR}/etc/postgresql.conf -c hba_file={DIR}/etc/pg_hba.conf -c ident_file={DIR}/etc/pg_ident.conf"
if not pg.control("start", "-o", outside):
    sys.exit("set-up failed: " + last_words("pg", 5))
pg.do("create table t as select 1 n")
oc("snapshot", "create", "pg@now", check=True)
oc("volume", "clone", "pg@now", "staging", check=True)
made = run("onecopy-postgres-agent", "rebuild", "--cluster", "cluster.toml", "--volume", "staging", "staging", "--separate")
if made.returncode:
    verdict(False, "rebuild failed: " + " ".join(made.stderr.replace(DIR, ".").split()))
copy = Postgres("staging", 5502, fresh=False)
copy.control("start", "-o", outside + " -p 5502")
verdict(copy.ask("table t") == "1", "the copy has: " + copy.ask("table t"))
