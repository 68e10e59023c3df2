# Keeping and awaiting the second copy

A block from 0.2.0 is served only if [a second copy agrees](115-upgrades-refuse.md). Three older rules did not allow for that.
Each barred a block that had two good copies, so that it needed `recover`. None gave wrong bytes.

| seed | what happened | rule now |
|---|---|---|
| 2000009862 at 7e17964b | A lone primary read all its blocks, and released the former holder that had the only other copies. | No copy is freed while a holder has an unconfirmed block (a35ef59e). |
| 3000000943 at 86f64d51 | A new mirror had not heard the former holder for `remirror_after`, though the map had not given it up. | Only the map's word ends the wait for a silent holder (aa6784dc). |
| 2000000446 at 86f64d51 | The former holder was given the shard back. The mirror cannot ask a newcomer, and took the primary's copy for the only one. | Only a server that can ask every holder bars (aa6784dc). |

The last replaces the rule that no newcomer bars, which was one case of it.
By its code, release 0.3.0 frees such copies too.

We first blamed the timer for both of the later seeds. With it gone both still failed, by the third cause.

## What it costs

A drained server that never returns now holds those blocks up until `declare-lost`. That command refused a server that was only a former holder, which a scenario showed, and now takes it.

| option that lost | against |
|---|---|
| Excuse the timer in the checker | A dispute is for good, and a cut between two servers would be enough for one. |
| Lift a dispute when an equal copy returns | The disk does not say whether a block was barred for being alone, or for differing. |

Since [812](812-a-lone-copy-was-barred-for-good.md) nothing is barred for being alone, so the last two rules are gone.
