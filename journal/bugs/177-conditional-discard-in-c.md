# 177: the C queue ignored a discard's condition

**How it showed.** A queued `ONECOPY_DISCARD` with `conditional` and an old `version` succeeded, and removed the newer block.

**Cause.** The queue read a request's options only for a write. The header said so, but nothing refused them, and Rust's queue has such a discard.

**Fix.** Both modes' queues obey the condition. Refusing it would have broken the same programs, and helped none.

**Test.** `discard_conditionally` in `tests/c/calls.c`.

**Cost.** A program that leaves `conditional` set from an earlier write can now get a conflict. `EngineRequest` has one more variant.

Found by: a reading of the code.
