# The mirror's flash missed some hot blocks

**How it showed.** `hot_blocks_come_up_to_flash_on_the_primary_and_on_its_mirror` failed in a few runs of a hundred under load.

**Causes and fixes.** A hint was dropped if flash filled while its block was being read. It now goes back in the queue, which
`a_hint_is_followed_even_if_flash_fills_while_its_block_is_read` shows. That alone left 2 failures in 60 runs. The test also took for granted that
every hot block had left flash, and one that has not gives no hint. It now makes sure of that first, and passed 80 runs of 80.

Found by: a test that failed now and then.
