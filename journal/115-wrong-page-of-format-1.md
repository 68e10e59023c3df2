# A wrong page of format 1 was served, or used as a repair

**How it showed.** In the simulator, a disk had lost writes under 0.2.0, and its slots held other pages with the same CRC. After the upgrade
they were served while the mirror was away. If the mirror's copy was rotten, they repaired it and were confirmed.

**Cause.** An unconfirmed block was compared only with a copy in reach.

**Fix.** An unconfirmed page that ends in its own CRC-32C is not served until the partner has answered, or has been replaced. That covers pages of
512 to 8,192 bytes, with the CRC plain or inverted. For other bytes the CRC is a real check, so they still fail over. A page whose own
CRC starts from a private seed cannot be recognised.

**Tests.** `a_wrong_page_is_not_served_while_the_mirror_is_away`, `only_pages_that_end_in_their_own_crc_wait_and_only_until_the_mirror_is_replaced`.

**Cost.** If a server fails before the pass that follows an upgrade has ended, reads of such pages wait for it, and fail at their timeout.

**Not fixed.** A wrong page still repairs a rotten copy, and fills an empty disk. The servers see one copy that passes its CRC and one that is gone, whether the
first is right or wrong. Refusing the repair would lose a block to one bad disk, to avoid a wrong answer that needs two.
`a_wrong_page_does_not_repair_a_rotten_copy` shows it.

**Tried against it.** A page with a private seed is served uncompared, as `a_page_whose_crc_has_a_private_seed_waits_for_its_comparison` shows.
Every page ends in its own CRC for some seed, so no look at one page can tell. Making all unconfirmed blocks wait would stop a lone server from serving after an upgrade.
