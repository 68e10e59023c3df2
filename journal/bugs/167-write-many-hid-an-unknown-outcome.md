# 167: `write_many` hid an unknown outcome

**How it showed.** A batch had a write of the wrong length, and then one that frozen servers never answered. The call gave `WrongLength`, so `is_outcome_unknown` was false. The second write landed afterwards.

**Cause.** It gave the first error by position.

**Fix.** An unknown outcome comes before any other error, as it already did for `discard_range`. The async form shares the code.

**Test.** `an_earlier_error_of_write_many_hides_no_unknown_outcome` failed before.

**Cost.** None.

Found by: a separate check of the clients, by reading.
