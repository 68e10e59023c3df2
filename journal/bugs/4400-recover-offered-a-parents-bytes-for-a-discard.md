# 4400: `recover` offered a parent's bytes for a clone's block that had been discarded

- **Found by.** An independent test of the fix of 4046, which caused it.
- **How it showed.** A clone discarded blocks and wrote them again, and those writes ended undecided. `recover` offered the parent's bytes as what 28 of 28 had held before. They had held zeros.
- **Cause.** It took a block with no older bytes for one that was never written.
- **Fix.** A replaced version that has no bytes is a discard, and nothing inherited is offered then.
- **Test.** `tests/cases/run --slow 4400`.
- **Cost.** If the undecided change is itself a discard of an inherited block, the parent's bytes are not offered. Read them from the parent.
