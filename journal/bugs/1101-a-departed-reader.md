# 1101: a departed NBD client's reads held up every connection

**Found by** a test of the fixes of [888](888-hung-up-connections.md) and 520. No release has it.

**How it showed.** A client left 1,100 reads of a shard that was down, said `DISC` and closed. The exclusive gateway then answered nobody.

**Cause.** Others wait for a departed client's writes. Its stuck reads filled the connection's room, so that the rest of its requests were never reached.

**Fix.** After a hang-up no read starts, and those under way keep no write out.

**What failed.** The first fix let writes past such reads only one at a time. A test of it showed a stop dropping 1,097 of 1,500 unanswered writes after its 10 s.

**Test.** `tests/cases/run 1101`.

**Cost.** None.
