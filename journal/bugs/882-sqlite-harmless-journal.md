# 882: A journal that had changed nothing locked readers out

**How it showed.** Readers got "database is locked" after a writer's death.

**Cause.** A journal counted as hot though its writer never had the exclusive lock.

**Fix.** The write that removes such a writer empties its journal.

**Test.** Case 882.

Found by an independent review of 0.4.0, whose case is listed under this number.
