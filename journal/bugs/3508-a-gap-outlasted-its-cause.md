# 3508: A slot's WAL stayed lost after its absent holder had returned

- **Found by.** The test of open leads in 0.6.0.
- **How it showed.** One copy had rotted while the other server was down. Decoding still failed 15 s after that server was back, until PostgreSQL restarted.
- **Cause.** A gap was noted once for the whole run.
- **Fix.** A file with a gap stays in the backlog, so each reader that opens it fetches it again.
- **Test.** `tests/cases/run 3508`.
- **Cost.** Each opening of a file whose block is really lost reads that file from the volume.
- **What is left.** A gap in the segment that recovery starts in still waits for the next start. A fetch replaces its file, and PostgreSQL may be writing that one.
