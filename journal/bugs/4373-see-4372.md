# 4373: a clone's restarted standby turned its subscriptions off

**Found by** an independent test. It has the cause and the fix of [4372](4372-a-standby-owed-its-timeline-for-ever.md), whose entry has the tests and the cost.
