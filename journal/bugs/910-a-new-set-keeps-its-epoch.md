# 910: a server that died during a change of coordinators was never failed over

**Found by** a review of 0.4.0, case failover/server_dies_as_the_coordinators_change.py.

**How it showed.** 170 of 256 shards waited for an operator, though their mirrors were in sync.

**Cause.** Every new set began an epoch, as coordinators do that may come from a backup. No server drops a partner that it has not heard in the present epoch.

**Fix.** A set goes on in the old epoch if a majority of it are founders with the whole log. Those processes have run since before the last set ended, and have not voted since, so they are no backup and no copy.

- A change waits until the members that stay all vote. So one of any majority has voted in the old epoch throughout, and no cold start can have passed unseen.
- One founder may start the set just before the others restart. They then take it for a cold start, and give no lease. So a follower that awaits an epoch asks for the lead, and begins one.
- [A lone server's wait](166-a-lone-server-waits-after-a-cold-start.md) now comes with every epoch. It was skipped if the leader alone was a founder, though the others might have gone on and been set back while it was frozen.

Marking the new epoch as the heir of the last was not built. Servers, nominees and `declare-lost` would each have had to follow such a chain.

**Tests.** That case, `a_set_that_is_handed_the_map_goes_on_in_its_epoch`, and `a_new_set_agrees_on_its_epoch_though_most_of_it_restarts`.

**Cost.** A change waits for a member that is recovering. Until version 6 is finalized it still begins an epoch, as 0.4.0 gives no lease without one.
