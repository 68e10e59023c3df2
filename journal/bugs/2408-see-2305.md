# 2408: a clone's lost blocks became zeros in its backup and its replica

**Found by** the tests of 0.6.0. It has the cause and the fix of [2305](2305-a-clones-lost-blocks-became-zeros.md), whose entry has the tests and the cost.
