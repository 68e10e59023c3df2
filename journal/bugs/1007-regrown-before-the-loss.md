# 1007: a volume that was regrown before an accepted loss has old data

**Found by** the test of [809's fix](809-a-shrink-among-the-lost-writes.md). [It was fixed](1007-a-shrink-waits-for-every-copy.md).

If the shrink and the grow both come before the loss, all 896 regained blocks have their old data, as only a later grow sweeps. The discards are among the writes that were given up,
and the map keeps no record of the smaller size. Test: loss/volume_regrown_before_an_accepted_loss.py.
