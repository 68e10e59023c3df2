# 1027: damage that a start finds begins no reread

**Found by** a test of the store on failing media: case loss/damage_that_a_start_finds_begins_no_reread.py.

**Shown by** 2 MiB of a stopped server's medium that went blank, with journal pages or heads and the blocks beside them. The server was `healthy` after its start,
`ok-to-stop` approved its partner, and 47 to 180 blocks were lost with that. Under a running server it cost 206.

**Cause.** After an orderly stop nothing asked for a reread. The start mended the bookkeeping, and so removed the evidence. A running server counted the one page that its scrub met, and a compaction hid the others.

**Fix.** A start that meets a bad head or page, salvages, or finds that the tiers do not match, counts as one after a crash. A running server begins a reread at any failed read of its bookkeeping, until it is suspect.

**Tests.** The case in both forms, and `a_start_tells_of_the_damaged_bookkeeping_that_it_has_met`. The running form has no test of its own.

**Cost.** One bad copy of a head or a page costs a pass over the disk, and at most eight do before it is suspect.

**Left.** A start reads a page's second copy only if the first is bad, so damage there waits for the scrub.
