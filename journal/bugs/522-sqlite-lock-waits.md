# SQLite waited inside its locks

**How it showed.** A 3 MB insert beside a reader took 40 s, and a `busy_timeout` of 5 s took 15.

**Cause.** A lock call waits until the holder shows life, which takes up to a heartbeat of 250 ms. SQLite asks again for each page that it would spill, and at each
step of a timeout, and counts on an answer at once.

**Fix.** A connection remembers whom it gave up on. While that holder is in the way and has been seen to write in the last 750 ms, the answer comes at once.
Such a call does not wait for a lingering reader either, so a reader looks for a waiting writer before it lingers, unless it has in the last 5 ms.

**Test.** `a_lock_that_was_refused_is_refused_again_without_a_wait_for_the_holders_next_beat`, in `tests/sqlite`. On a busy host the timeout of 5 s took 6.0.

**Cost.** A read transaction of over 5 ms ends with a read of the control block. The first refusal still waits for a heartbeat.

Found by: a script that compared a volume with a local file.
