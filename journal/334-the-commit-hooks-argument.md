# 334: the SQLite extension's commit hook killed a Perl program that set its own

**How it showed.** DBD::SQLite died at `sqlite_commit_hook` on a volume, in 3 of 3 runs.

**Cause.** The fix of [154](154-sqlite-lost-read-lock.md) set a hook with the connection as its argument. SQLite returns that to whoever sets the next one, and Perl takes it for its own value.

**Fix.** The extension sets no hook. It wraps the local files instead, as 154 describes. A hook with a null argument would not have known its connection.

**Test.** `a_programs_first_commit_hook_displaces_no_argument` failed before. A Perl program ran its hook after the fix, but that same short one did not die before it either.

**Cost.** See 154.

Found by: a tester of the clients' fixes.
