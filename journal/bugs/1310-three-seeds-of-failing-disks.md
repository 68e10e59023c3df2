# 1310: three seeds with a failing disk

**Found by** a search of 71500 seeds at aa118a94, from 20,000 on in each of nine ranges. All three break the promise "Saved" in the simulator. None has been staged on real processes, and none is fixed.

| seed | what the check says | what is known |
|---|---|---|
| 20548 | s0 commits a write alone, though its disk has lost it | s0 took over alone, and read the inherited write back whole. A misdirected write then spoiled it, and s0 had seen that before it committed. |
| 10000025094 | s2 takes a write alone, though it fails every read | Not traced. |
| 10000021124 | The mirrors of shard 0 differ | No loss: [the audit began too early](1450-an-audit-before-a-slow-disk-had-drained.md). |

Whether each is a fault of [reading writes back](../reading-writes-back.md) or of a check is not known. Until then they count as losses. `cargo run -p onecopy-sim replay SEED` shows one.
