# About 1,000 tablespaces used up the agent's descriptors

**How it showed.** Under the usual soft limit of 1,024 open files, 1,034 `CREATE TABLESPACE` succeeded. The next checkpoint failed, the next commit crashed PostgreSQL, and it did not start again. No row was lost.

**Cause.** Since [192](192-a-copy-since-the-last-checkpoint.md) the agent holds each tablespace's directory open, and it kept the soft limit that PostgreSQL gave it.

**Fix.** It raises that to the hard limit, as servers and coordinators do. The manual says what the hard limit must allow.

**Test.** `there_can_be_more_tablespaces_than_the_soft_limit_on_open_files` in `tests/postgres/directories.rs`.

**Cost.** None known.

Found by: a separate check of the fix for 192.
