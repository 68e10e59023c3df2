# 4354: a standby's logical slot outlived a rollback

**Found by** an independent test. It has the cause and the fix of [4351](4351-a-standby-hid-that-it-had-gone-back.md), whose entry has the tests and the cost.
