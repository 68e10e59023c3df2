# 3305: `audit` said that it had found damage after a plain crash

**Found by** an independent test of 0.6.0.

**How it showed.** While a restarted server reread its sound disk, `audit` printed `FAILED` and "the audit found damage".

**Cause.** It took every shard that is not known to be sound for a damaged one.

**Fix.** Only a damaged or lost block, or a failing or suspect disk, is damage. A reread, or the comparison of an earlier release's blocks, makes the audit `incomplete`. It still fails, and says why.

**Test.** `an_audit_during_the_search_after_a_crash_is_incomplete_and_claims_no_damage` in tests/damage, and limits/audit_reports_damage_after_a_plain_crash.py.

**Cost.** None.
