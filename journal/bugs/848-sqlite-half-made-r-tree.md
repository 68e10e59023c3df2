# 848: An R*Tree denied rows after an outage

**How it showed.** Lookups found nothing, and writes changed nothing.

**Cause.** SQLite dropped an error as it connected the table.

**Fix.** That of [841](841-sqlite-half-a-transaction.md).

**Test.** The sweep's `and_wherever_its_storage_fails`. With 0.4.0's library, the R*Tree denies its rows in 9 of its 736 trials.

Found by an independent review of 0.4.0, whose case is listed under this number.
