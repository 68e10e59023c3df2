# `ok-to-stop` approved the last disk that had a shard

Server 0 went on alone, and then came back on an empty disk. Its outdated partner had all that was left, and `ok-to-stop` approved of stopping it.
Replacing that disk lost 816 of 2,048 blocks. The check asked whether a shard would lose an in-sync copy, and this one had none left to lose.

Now a shard with no sound in-sync copy on another server that answers forbids stopping every server that may have any of it: in sync or not,
joining or gone. A disk that hangs is no sound copy.

Test: `the_outdated_partner_of_an_emptied_server_may_not_be_stopped`.

Cost: while a shard is unavailable, the command refuses all its servers.

Tried against it: the first case was run again on real processes, and held. Reading the fix showed no way round it.

Found by: the review of 317d1f6.
