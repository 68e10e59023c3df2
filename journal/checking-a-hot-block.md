# Checking a hot block from outside

`tests/promises` spread its calls over 16 hot blocks, on loopback. But a reader shares a loan only while another's answer
is on its way, and requests share packets only on a slow network. So it now has a crowd: 30 threads on five nodes use one
block, which moves before each fault to the server that will fail. One node's bytes arrive 0.2 to 3 ms late, in pieces.

## Does it see anything?

Each guard was switched off in turn in every process, with a local edit of `Guard::holds`, for one run of
`promises_hold_through_faults`. All six runs failed.

| guard | seen as |
|---|---|
| `CheckNamesVersion` | stale reads |
| `LoanForEarlierCallers` | a value read after a `write_if` had replaced it |
| `CheckFreesNoGrant` | a duplicate in an audit, and stale reads |
| `CommitAfterRecall` | duplicates in audits |
| `NodeLeaseExpires` | a stale read |
| `PrimaryNeedsLease` | duplicates in an audit and in `where` |

A test repeated the first two with the crowd. With 15 writes a second it needed 8 s to see the first, with 100 one or two,
and on a disk with syncs of 60 ms it once saw nothing in a minute. So `nodes_that_share_an_old_loan_are_caught` stages the race:
it holds a loan on its way, commits a write, and lets a second reader ask. That still took some 30 attempts while the node's
background thread had every guard on. That thread now inherits them, and the first attempt succeeds.

## The crowd made failovers look slow

A failover counts as over once every shard has taken a write. On two cores the crowd left so few random writes that the
last shard's turn came late by chance: up to 3.6 s, while no call had waited over 1.4 s. The limit of 5 s stays, and one
caller now writes to every shard four times a second. The same faults then show 1.5 s at most.

## What it found

One audit in about 2,000, just after a cut, reported old versions in the cut server's RAM. No caller had read one. After the
fast fence the new primary commits writes while the old one's lease runs on, and the audit, unlike any node, still listens to
the old one. Such a finding must now last 4 s, like others that time can explain. Any other old version is proved at once.
