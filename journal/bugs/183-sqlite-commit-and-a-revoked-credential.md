# 183: an SQLite commit failed and had committed, as its credential ended

**How it showed.** Of 32 programs whose credential was revoked or expired, 2 to 7 got an I/O error from a `COMMIT` whose row was there.

**Cause.** The write that empties the journal ended with an unknown outcome. The read that should [learn it](151-sqlite-failed-commit-had-committed.md)
was refused too, and its error went to SQLite.

**Fix.** Those reads are repeated after any error, unless the volume has been deleted. The first error goes to standard error.

**Test.** `a_commit_whose_credential_is_revoked_under_it_waits_for_the_next_one`, in `tests/sqlite`.

**Cost.** Such a `COMMIT` does not return until the process has a new credential.

**A wrong credential in between.** If the new one lacked the volume, the commit waited until that one ended too, even after a right one had come: a connection keeps the rights that it was made with.
A node now ends its connections when its file gives it other rights, which costs its calls one dial. `a_credential_with_other_rights_takes_effect_though_the_old_one_is_not_revoked` shows it.

Found by: a separate check of the clients.
