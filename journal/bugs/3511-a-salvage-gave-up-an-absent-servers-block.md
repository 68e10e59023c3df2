# 3511: `export --salvage` stored a block as lost whose holder was only away

**Found by** an independent test of 0.6.0.

**How it showed.** The export listed eight blocks as lost, and the volume was whole once the server was back.

**Cause.** That of [2304](2304-a-rollback-lost-what-an-absent-mirror-had.md).

**Fix.** That of 2304. A live volume's read still answers `Corrupt` for both, as programs rely on that. So an export without a snapshot asks the map whether a server outside the in-sync set may have the block.

**On the way.** The test's fuzzy export at first succeeded, rightly: the block was in storage RAM.

**Cost.** At first a salvage needed that server back, or declared lost. Since [4065](4065-a-salvage-saved-nothing.md) it goes on, and says that the server may have the block.

Its summary and its JSON still called that block lost. The summary now lists it apart, and the JSON has it in `awaited_blocks` too. It stays in `lost_blocks`, as a script of 0.6.0 would otherwise take the image's block for good.
The image keeps its one mark. It does lack the block, and a volume that is imported from it has no server to wait for.

**Test.** `proofs::a_salvage_calls_a_block_lost_only_once_its_absent_holder_is_declared_lost`.
