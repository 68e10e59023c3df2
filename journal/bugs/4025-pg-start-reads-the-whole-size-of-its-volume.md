# 4025: Each start of PostgreSQL took time by the volume's size, however little was used

- **Found by.** An independent test at the start of 0.7.0.
- **How it showed.** An instance fresh from `initdb` started in 1.8 s on 1 TiB, 3.5 s on 100 TiB and 15.3 s on 1 PiB. On a busy machine `pg_ctl` once gave up after its minute.
- **Cause.** Opening the volume read the first block of every group of 512 MiB, up to its end.
- **Fix.** It reads those of one TiB at a time, and at the first that has none it has the servers list the rest.
- **What lost.** Stopping at the head's count of lists. More may have come into use since the head was written, and 0.4.0 left the lists of free groups unwritten. A listing of the whole volume would name every block in use.
- **Test.** `tests/cases/run 4025`.
- **Cost.** One more listing, for a volume of over 2 TiB.
