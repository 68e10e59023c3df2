# 4061: a round of discards left no room for a promotion

**Found by** an independent test of the fix of [2405](2301-a-full-disk-left-a-volume-closed.md).

**How it showed.** The source discarded its blocks, and was lost during the round. Each promotion stopped at a full disk.

**Cause.** The estimate counted a discard as needing nothing, as it frees what its keep takes. But a promotion writes that block again beside the kept copy.

**Fix.** A block counts if it has data in the source or in the last whole moment. A round that goes on from an earlier try also counts what that has sent.

**Test.** `tests/cases/backups/promotion_after_a_round_of_discards_has_no_room.py`.

**Cost.** On a replica with less room than the manual asks for, such a round is refused though it would free room. To avoid that, a promotion would have to free each kept copy as it writes it back, and could then not be repeated.
