# 344: `add-coordinator` failed for good after a new authority

**How it showed.** Coordinators 3 and 4 were drained, and `credential init` made a new authority. Every later `add-coordinator` ended with `a new coordinator needs an id above 4, not 3`.

**Cause.** The command took the next id from the list of issued credentials, and a repeat took it from the draft.

**Fix.** It also asks the coordinators for the highest id that there has been, and ignores a draft's ids up to that.

**Test.** `a_newcomer_gets_a_fresh_id_though_the_credentials_and_a_draft_have_forgotten_the_drained`.

**Cost.** One more call on the wire, `HighestId`.

Found by: a separate check of the operator's tools.
