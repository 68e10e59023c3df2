# 4357: a snapshot's gateway served its old client another snapshot

**Found by** an independent test. It has the cause and the fix of [4355](4355-a-note-named-no-cluster.md), whose entry has the tests and the cost.
