# 4310: the way back left zeros where an interrupted shrink had yet to discard

- **Found by.** The promise check's tester, by reading the order of a round's steps.
- **How it showed.** A site was lost in the middle of a shrink, and its replica promoted at the old size. After the way back, 3,584 of 4,096 blocks read as zeros, and every command had exited 0.
- **Cause.** A round listed what the replica had changed, and then grew it. A growth first ends the shrink, and those discards were in no list.
- **Fix.** The replica's own changes are listed after the growth. The refusals still come before it.
- **Test.** `tests/cases/run 4310`.
- **Cost.** A round that grows its replica reads the map once more.
