# 218: a rotation could leave the old key valid

**How it showed.** `credential issue` was run twice for one name, or once more after Ctrl-C. The second run said to revoke the first run's key, which nobody had. That exited 0, and the key in use still read and wrote.

**Cause.** It named only the last serial of that name in the register.

**Fix.** It names every earlier one that has not expired and that `revoked.txt` does not list. The JSON has the others in `also_replaces`, and `replaces` is as it was.
It does not ask the coordinators, as issuing must work without them. So it may name one that was revoked from another host, and revoking that again is harmless.

**Test.** `a_repeated_issue_names_every_earlier_credential_that_is_not_revoked` failed before.

**Cost.** One more field in the JSON.

Found by: a separate check of the operator's tools.
