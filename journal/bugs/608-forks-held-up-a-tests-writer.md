# 608: other tests' forks held up a test's writer

**Shown by** two full runs. `whatever_exits_0_beside_a_writer_is_of_one_moment` gave up waiting for ten whole exports and ten refused ones.

**Cause.** Its writer was a thread of a process in which 45 other tests start commands, each by a fork, one after the other. An export waited up to 4 s for its turn, so few were tried.
After its fork the writer mostly stood still for about 50 ms, which is as long as an export takes, so few were refused. In one timed run the first 27 all succeeded. Alone, about two in three are refused.

**What failed.** Two earlier changes guessed that whole exports were lacking, and lengthened the writer's pauses. Neither had been measured in the whole suite, and the test failed again. Both are undone.

**Fix.** The test is as it was at 53984cc, with the same limit, pauses and checks, in a test binary of its own: `tests/export_race.rs`. It takes 3 to 4.5 s of its 90 s, in six runs at a load average of 65. A separate check found it as strict as before.

Found by: CI.
