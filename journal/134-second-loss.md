# A second accepted loss brought back a block that had been read as zeros

**How it showed.** In the simulator, an heir went on alone from a disk that had lost part of its index. At a later loss it merged its partner's
disk, and took a version that it had gone on without.

**Cause.** The map gives up the versions past the heir's position, but an incomplete disk lacks some below it too.

**Fix.** Such an heir marks its disk complete at position zero, so the map gives up every earlier version. The mark is durable, so a crash changes nothing.

**Test.** `a_second_loss_brings_back_nothing_that_an_incomplete_heir_went_on_without`.

**Cost.** Until the pair has been in sync again, a second merge takes nothing from before the first loss, not even a block that the heir lost only the second time.

Found by: the review of 317d1f6.
