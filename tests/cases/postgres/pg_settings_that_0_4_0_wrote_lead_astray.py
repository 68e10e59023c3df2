"""0.4.0 has written a primary's volume into postgresql.auto.conf, and a standby's copy of that line overrides its own volume.
Must hold: the standby is refused while the primary runs, and while that is stopped. Without the line it starts, and both have every row.
Usage: SCRIPT BINARY PG_PREFIX"""

from pg_replicas import *

small_cluster()
primary = Postgres("primary", 5501, new_volume("primary"))
line = "\nonecopy.volume = 'primary'\n"
open("primary/postgresql.auto.conf", "a").write(line)
primary.start().do("create table t as select 1 n")
must("pg_basebackup", "-p5501", "-cfast", "-NR", "-Dstandby")
standby = Postgres("standby", 5502, new_volume("standby"), fresh=False)
starts = standby.control("start")
primary.do("insert into t values (2)")
primary.control("stop")
starts += standby.control("start")
refusals = len(log_lines(standby, "belongs to another data directory"))

settings = open("standby/postgresql.auto.conf").read()
open("standby/postgresql.auto.conf", "w").write(settings.replace(line, "\n"))
primary.start()
catch_up(standby.start(), primary)
sums = [it.ask("select sum(n) from t") for it in (primary, standby)]
verdict((starts, refusals, sums) == (0, 2, ["3", "3"]), f"{refusals} of 2 starts are refused; the sums are {sums}")
