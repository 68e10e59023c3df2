# A wrong page of format 1 was served, or used as a repair

**How it showed.** In the simulator, a disk had lost writes under 0.2.0, and its slots held other pages with the same CRC. After the upgrade
they were served while the mirror was away. If the mirror's copy was rotten, they repaired it and were confirmed.

**Cause.** An unconfirmed block was compared only with a copy in reach.

**Fix.** No unconfirmed block is served until the partner has answered, or has been replaced.

**What failed.** The first fix held back only pages that end in their own CRC-32C, plain or inverted, and served one whose CRC starts from a private seed.
Every page ends in its own CRC for some seed, so no look at one page can tell. Looking for a CRC that several blocks share would miss a seed that depends on the page's number.

**Tests.** `a_wrong_page_is_not_served_while_the_mirror_is_away`, `every_uncompared_page_waits_and_only_until_the_mirror_is_replaced`.

**Cost.** If a server is down before the pass that follows an upgrade from 0.2.0 has ended, reads of the blocks that it has not compared wait for it, and fail at
their timeout. Starting it, even on an empty directory, ends that. A run that stopped a server as soon as the cluster was `healthy` had 8 of 8,192 reads fail, so
`status` and `ok-to-stop` now wait for the pass (`blocks_that_are_yet_to_be_compared_are_no_sound_copy`).

**Waiting for ever.** At first `declare-lost` did not end the wait, as the map kept no word of it. A server's flag for absence now has a third value, and nobody waits for one that is
lost or absent (`no_page_waits_for_a_mirror_that_is_declared_lost`). 0.2.0 recorded nothing for a server that was out of sync already, so one that it had not yet called absent
must be declared again. The warning `blocks-uncompared` says so.

**No fix exists for the rest.** A wrong page still repairs a rotten copy, and fills an empty disk. The servers see one copy that passes its CRC and one that is gone, whether the
first is right or wrong. Refusing the repair would lose a block to one bad disk, to avoid a wrong answer that needs two.
`a_wrong_page_does_not_repair_a_rotten_copy` shows it.

**Logs of unreleased builds.** Since 8a76544, a logged `declare-lost` raises the servers' revision. In a log that a build between 317d1f6 and 8a76544 wrote, a later `drain`,
`add-server` or `update-servers` can then replay as stale, unless a snapshot covers it. After such an upgrade a drain was undone, 33 of 64 reads gave old blocks, and the other 31 failed.
By the code, aaf9a32 changed `Released` and `GiveUpHolders` in place too, for lists that have overflowed.

No release is affected, nor is 317d1f6, whose order is `DeclareLostAndBar`, though [other rules](184-logs-of-317d1f6-replayed-differently.md) changed its replay. This is not fixed, and has no test: the changelog says that only 0.2.0 and builds up to 317d1f6 can be upgraded.
A new variant of `Action` would have kept the old order's meaning.

Found by: the simulator. The private seed, by an attempt to break the first fix. The changed replay was found by a separate check of the fix.

A lone copy is [now barred](115-upgrades-refuse.md).
