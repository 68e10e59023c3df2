# 376: a credential that root issued could not be read

**How it showed.** Root rotated a server's credential in a user's `credentials/`. The server could not read the new file, so the revocation cut it off. The user could no longer issue or list.

**Cause.** The new file and the register were root's, with mode 600.

**Fix.** Both go to the owner of `authority.key`, who could have issued them anyway. The directory's owner was not chosen, as that could hand an administrator's key to a service's user.

**Test.** `what_root_issues_belongs_to_the_owner_of_the_authority` failed before.

**Cost.** None.

Found by: a separate check of the operator's tools.
