# 880: Readers kept each other from a rollback

**How it showed.** Nobody could read for a minute after a writer's death.

**Cause.** The recovering reader gave up while the others were still leaving.

**Fix.** It waits while their number falls.

**Test.** None in the repository yet.

Found by an independent review of 0.4.0, whose case is listed under this number.
