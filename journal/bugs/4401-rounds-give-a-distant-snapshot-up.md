# 4401: a frequent replica's rounds give a distant command's snapshot up

- **Found by.** An independent test of the fix of 2407.
- **How it shows.** Beside `replicate --every 2s` of the same volume, `snapshot create` from 220 ms away failed 7 times of 7, mostly blaming the coordinators.
- **Cause.** A snapshot that has been under way for 3 s counts as abandoned, and from that far it takes longer. By reading, each call to the coordinators then dials anew, as it waits only 100 ms on its kept connection.
- **Open.** No fix was tried.
- **Test.** `tests/cases/run 4401`, which is expected to fail.
