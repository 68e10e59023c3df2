# 539: `ok-to-stop` called a copy current that was refused as behind

**How it showed.** Both disks of a pair had gone back, and a node exposed that after the pair had formed. Every call failed, but `ok-to-stop` said that every shard had a current copy on the other server.

**Cause.** It went by the map, which still had both disks in sync, as [`status` once did](507-healthy-while-refusing.md).

**Fix.** A shard whose primary is behind has no current copy, so it rests on every server that has any of it. Both commands ask the census the same question.

**Test.** The end of `a_late_claim_stops_a_whole_pair_unless_its_signer_is_revoked`.

**Cost.** `ok-to-stop` refuses both servers until the loss is dealt with.

Found by: a separate check, and a check of the promises.
