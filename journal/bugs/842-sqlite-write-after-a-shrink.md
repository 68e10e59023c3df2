# 842: A write under `writable_schema` damaged a database that had just shrunk

**How it showed.** New connections found the database malformed.

**Cause.** Its snapshot had the length from between the commit and the shrink.

**Fix.** A snapshot may go on to write only if the length is unchanged too.

**Test.** Case 842.

Found by an independent review of 0.4.0, whose case is listed under this number.
