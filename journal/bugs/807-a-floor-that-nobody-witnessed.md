# 807: `declare-lost` trusted an earlier release's floor

**Found by** an independent review of 0.4.0, case loss/declare_lost_after_upgrade_gives_up_writes_unasked.py.

**How it showed.** After an upgrade from 0.2.0 or 317d1f6, `declare-lost` with no flag called an outdated mirror whole, and erased the writes that it lacked.

**Cause.** A disk was whole if it reached the floor. Those releases reported the floor after they had acknowledged, or never.

**Fix.** Only 0.4.0 and later count memberships, in the upper half of an entry's revision, and a primary begins one before it serves. So an entry with none
has an earlier release's floor, and no disk is whole against it. The tool and the map's rules share that test, so an older tool is refused too.

**What lost.** A mark set by the conversion would have needed a new format, and missed the clusters that 0.3.0 or 0.4.0 has converted.

**Cost.** Such a shard needs `--accept-data-loss`, even if nothing was written, and even after 0.3.0, whose floors were sound.

**Test.** `no_disk_is_whole_against_the_floor_of_an_earlier_release`.

An in-sync mirror under such a floor [needs that flag too](112-one-disk-spoils-an-unacknowledged-write.md). The floor could pass for witnessed too early: [1021](1021-a-membership-before-its-floor.md).
