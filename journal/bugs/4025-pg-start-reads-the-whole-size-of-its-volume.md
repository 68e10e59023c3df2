# 4025: each start of PostgreSQL costs time by the volume's size, however little is used

**Found by** an independent test at the start of 0.7.0. It is open, and no fix has been tried.

**Promise.** postgresql.md: "Make the volume large, since unused blocks cost nothing", with commands.md's limit of 8 PiB. A small one: nothing is lost.

**How it shows.** An instance fresh from `initdb` starts again in 1.8 s on 1 TiB, 3.5 s on 100 TiB and 15.3 s on 1 PiB, which makes about two minutes at 8 PiB.
On a busy machine it was 3.4 s against over 30 s, and once `pg_ctl` gave up after its minute on 1 PiB. Each restart after a crash, each `rebuild` and each `move` opens the volume in the same way.

**How often.** 3 of 3 runs on 1 PiB.

**Cause.** `integrations/postgres/agent/src/space/table.rs:45` (`Table::load`) reads the first block of every group of 512 MiB, up to the volume's end. The head already counts the lists that are in use.

**Test.** tests/cases/postgres/pg_start_reads_the_whole_size_of_its_volume.py, which is expected to fail.
