# `/readyz` is 200 on a suspect disk

Found by an independent review of 0.4.0, case untrue/ready_on_a_suspect_disk.py.

**Shown by** a server that was ready while `ok-to-stop` refused its partner.

**Cause.** It looked at neither suspicion nor the reread.

**Fix.** Both give 503.

**Test.** That case, in tests/cases/fixed.txt.

**Cost.** After a crash, a server is not ready until it has read its disk.
