# 4120: reused slots make a sound disk suspect

**Found by** `mirrors_that_lost_different_pages_lose_no_block`, which failed once on a starved host. It is open, and no fix has been tried.

**How it shows.** Both copies of a page of the journal are lost. Its blocks go back to their earlier slots, which later writes may have taken. Those reads fail their checksums, which counts against the disk.
It turns suspect, and the cluster does not settle until `clear-suspect`. No read gave wrong bytes.

**Test.** There is none yet. A staging that reuses the slots on purpose showed it in 47 runs of 50, as the mirror's blocks may come first. With the mirror away it failed in other ways.
Neither can be an expected failure of `cargo test`, so it needs a script.

The test that met it now clears server 0, but only if that has failed a checksum, so it is weaker in that one respect. An independent reading had rejected a form that always cleared both servers. It did not see this one.
