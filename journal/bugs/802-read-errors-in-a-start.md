# Read errors in a start erased the store

**Found by** an independent review of 0.4.0: cases loss/read_errors_in_a_start_erase_the_store.py and the two `failed_reads_of_*`.

**Shown by** half a second of read errors in a start, which cost 32,768 of 32,768 blocks. Fewer dropped the last commits.

**Cause.** `read_any` gave the same answer for an error as for wrong bytes. So a start took pages and heads for lost or torn, salvaged, and overwrote the heads.
A migration likewise gave up a block in the heads' slots, and advised running the old release, which drops the last commit.

**Fix.** `read_any` fails if no copy is good and one gives errors, and so does the start, before it writes. Only wrong bytes show a tear or damage.
No tier is salvaged over an error, so the tiers' stamps need no earlier look.

**Not taken.** Pausing and reading again, or checking that a good slot still reads. Either is beaten by a longer burst, or by errors that keep to a part of the disk.

**Tests.** processes/store/src/tests/bursts.rs has bursts of six lengths from every read of a start, on sealed, unsealed and format 1 stores.

**Cost.** A store with lasting bad sectors under both copies of a page or head no longer salvages itself. The operator replaces the disk, or starts on a `dd` copy.
