# 4359: streaming from a standby that lagged hid a rollback

**Found by** an independent test. It has the cause and the fix of [4351](4351-a-standby-hid-that-it-had-gone-back.md), whose entry has the tests and the cost.
