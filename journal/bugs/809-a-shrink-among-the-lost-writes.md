# 809: a regrown volume had old data after an accepted loss

**Found by** an independent review of 0.4.0, case loss/regrown_volume_has_old_data_after_accepted_loss.py.

**How it showed.** A volume was shrunk with a mirror down, the survivor's disk was given up, and the volume was grown. It had the blocks that were cut off.

**Cause.** The shrink's discards were among the lost writes, and the map still called it finished.

**Fix.** Before it grows a volume, `resize` repeats the shrink's sweep in each shard that has ever had a loss accepted. That covers losses of earlier releases too.

**What lost, on paper.** Marking every volume as shrinking at a loss leaves attached volumes unable to grow. Sweeping every shard makes every grow wait for all of them.

**Cost.** After a loss, a grow needs those shards to serve. The `resize` of 0.4.0 does not sweep.

**Test.** `a_volume_gains_zeros_though_the_discards_of_its_shrink_were_lost`.
