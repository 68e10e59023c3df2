# 334: the SQLite extension's commit hook killed a Perl program that set its own

**How it showed.** DBD::SQLite died at `sqlite_commit_hook` on a volume, in 3 of 3 runs.

**Cause.** The fix of [154](154-sqlite-lost-read-lock.md) set a hook with the connection as its argument. SQLite returns that to whoever sets the next one, and Perl takes it for its own value.

**Fix.** The extension wraps the local files, as 154 describes. The hook that remains has a null argument, and a function of its own for each connection.

**Test.** `a_programs_first_commit_hook_displaces_no_argument` failed before. A Perl program ran its hook after the fix, but that same short one did not die before it either.

**Cost.** See 154.

Found by: a separate check of the clients' fixes.
