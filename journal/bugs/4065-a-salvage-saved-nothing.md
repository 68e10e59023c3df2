# 4065: `export --salvage` saved nothing while a server was down

**Found by** an independent test of the fix of [3511](3511-a-salvage-gave-up-an-absent-servers-block.md).

**How it showed.** One block of 256 had rotted on the only disk in service, and no form of the export kept an image.

**Cause.** The fix stopped at a block that an absent server may have. That suits a rollback, but an export destroys nothing.

**Fix.** A salvage marks the block in the image, keeps the image and exits 1. It names such blocks apart from the lost ones, and says to export again once the server is back. The next increment reads them again.

**Cost.** The image has one mark for both kinds, so an import of it counts the block as lost.

**Test.** `tests/cases/backups/salvage_saves_nothing_while_a_server_is_down.py`, and `proofs::a_salvage_calls_a_block_lost_only_once_its_absent_holder_is_declared_lost`, which had demanded that no image is kept.
