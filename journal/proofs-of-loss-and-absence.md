# Proofs of loss and of absence

Several bugs of 0.6.0 gave "cannot tell" as an answer. A block whose holder was away was written as lost ([2304](bugs/2304-a-rollback-lost-what-an-absent-mirror-had.md)), a block without a record was copied as zeros ([2305](bugs/2305-a-clones-lost-blocks-became-zeros.md)), and a fold counted as done on a tool's word ([2804](bugs/2804-an-operator-showed-a-clone-later-blocks.md)).
The options below were weighed by reading the code. None that lost was built, so there are no figures.

## A loss

A block is lost once every holder has refused it or was declared lost.

- *Trusting the list of lost blocks* lost. The list also takes a block whose holder has been silent for `remirror_after`, so the bug would have returned ten minutes later.
- *Answering `HolderAway` for live volumes too* lost. Released programs match on `Corrupt`, and a failed read destroys nothing by itself.

## An absence

A shard that lacks a parent's marker, or a flatten's seal, lists every block that the clone may inherit.

- *A new answer, "unknown", for a listing* lost. Every caller would need code for it: export, salvage, rounds, shrinks and both uses in NBD. Older tools and gateways could not decode it. With a full list they all meet the failing read, and know that case already.
  The price is a walk by size instead of by data, and only after such a loss.

## A fold

Each primary signs the end of its own walk, and the tool carries that to the leader.

- *Keeping `Drop` and `FinishFlatten` for administrators* lost. Operators are promised deletions and flattens.
- *The leader asking the primaries* lost. Coordinators dial no server, and networks are set up for that.
- *Proofs inside the order* lost. With a certificate each, those of a few hundred shards outgrow a request. So they go ahead in pages, into the leader's memory, and the log is unchanged.

## What is left

- A keep does not record the version of its bytes, so a reader cannot tell that an earlier one is gone. A start now marks what a missed fold would have handed over. If it no longer knows of that snapshot, a clone can still read a later keep after an accepted loss ([3603](bugs/3603-a-clone-shows-later-blocks-after-a-loss.md)).
- An ordinary overwrite now waits while both disks give errors for the block ([3602](bugs/3602-a-passing-read-fault-costs-a-snapshot-a-block.md)). If only one has the bytes, its error looks like a bad sector, and there the overwrite is the cure. Ending this needs a keep that moves the slot instead of copying its bytes, which is a new record on disk.
