# 1301: two simulator tests failed a system that was right

Both were **found by** the simulator's suite, after unrelated changes had moved its timings.

## A strong checksum in format 1

**Shown by** seed 4000001230, unbatched, at 32399286. A read of a lone copy of format 1 ended with `Corrupt` once its partner was given up, and the checker had no excuse for that.

**Wrong guess.** The partner was in mid-resync, so it seemed to have missed the write, and the checker to lack that case. Adding the case changed nothing. A dump of the disks showed that the partner had the version, and as a confirmed copy.

**Cause.** The model converted a disk first and stopped its server second. A write that was being flushed survived the stop unconverted, which no real migration allows. The checker looks for the other copy only among those of format 1.

**Fix.** The server stops first. The checker is unchanged. At that commit the seed has the same refusal at the same moment, and passes.

## A limit that a disk alone could break

**Shown by** `a_hot_row_starves_nobody`, with a wait of 20.36 ms against 20. It failed for 4 or 5 of 64 values of `SEED`.

**Cause.** One commit in fifty takes up to 10.25 ms in the model. That write waited for the mirror's commit under way, of 9.76 ms, and then for its own, of 10.21 ms. It was not challenged, and nothing overtook it.

**Fix.** The test now has disks whose commits all take 1 ms, and a limit of 12 ms. The former runs are kept in `a_hot_row_waits_only_for_its_disks_and_its_witness`, where the near witness's limit is two such stalls and 10 ms.
