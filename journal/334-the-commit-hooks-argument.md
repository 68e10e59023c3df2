# 334: the SQLite extension's commit hook kills a Perl program that sets its own (open)

**How it showed.** DBD::SQLite died at `sqlite_commit_hook` on a volume, in 3 of 3 runs.

**Cause.** The fix of [154](154-sqlite-lost-read-lock.md) sets a hook with the connection as its argument. SQLite returns that to whoever sets the next one, and Perl takes it for its own value.

**Considered, and not built.** Without the hook, a transaction that lost its lock commits to a local file, which is worse. With a null argument the hook does not know its connection.
Trying each connection's mutex cannot tell it from an idle one, and some have no mutex. A table of hook functions, one for each connection, could work, but bounds their number.

**Test.** `a_programs_first_commit_hook_displaces_no_argument` is expected to fail.

Found by: a tester of the clients' fixes.
