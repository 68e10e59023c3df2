# 4046: for a clone's undecided write, `recover` hides what the block inherited

**Found by** an independent test at the start of 0.7.0. It is open, and no fix has been tried.

**Promise.** G15; operations.md, What a shard goes on with: "`recover` offers both that write and what the block held before, and `--zeros` is for a block that was empty."

**How it shows.** A clone's first writes of some blocks are under way when the mirror is killed, and the survivor is lost later. `recover clone --save` offers only the undecided write, as it does for a block that was empty. An operator who wants the state from before is led to `--zeros`, over blocks that held data.
On a plain volume all earlier bytes are offered (27 of 27). On the clone none is (0 of 28, 5 and 28). The parent is doubtful by then, so `read` refuses it too.

**How often.** 3 of 3 runs.

**Cause.** `Keepers::fetch` (tools/inspect/src/kept.rs:102) asks only for versions under the block's own address. What a clone's block held before its first write lies in its base or its parent.

**Test.** tests/cases/recovery/recover_hides_what_a_clones_block_inherited.py, which is expected to fail.
