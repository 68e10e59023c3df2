# 2304: a rollback wrote blocks as lost that a restarting mirror had

**Found by** an independent test of 0.6.0.

**How it showed.** One server was down, and eight kept blocks had rotted on the other. The rollback marked them lost and opened the volume. They stayed lost when the server returned.

**Cause.** A search knew whether every holder had refused, and told its caller only that it had no copy. A snapshot's read then answered `Corrupt` for an absence too.

**Fix.** A load fails in one of three ways. A snapshot's read answers `HolderAway` unless every holder has refused or was declared lost, and no command writes that as a loss. A keep asks for the same proof. [The design](../proofs-of-loss-and-absence.md) has more.

**Cost.** Such a rollback, and such a block's first write after a snapshot, wait for the server or for `declare-lost`. Before, the write went on after `remirror_after`. A library of 0.6.0 still gets `Corrupt`.

**Test.** `tests/cases/snapshots/rollback_loses_a_block_that_an_absent_mirror_has.py`.
