# 166 and 1013: a lone server waits after a cold start

**Found by** an independent review of 0.4.0, case loss/given_up_server_serves_under_set_back_coordinators.py. A test of its first fix found 1013.

**How it showed.** The coordinators went back to before a `declare-lost`, and the server that had been given up served old blocks until its heir refused their map, and again once they had restarted.
In 1013 the shards had moved on from the heir, so the refusals of their new servers stopped nothing: 192 of 192 reads were old.

**Cause.** [Nothing tells that backup from a power cut](166-a-disk-names-its-nominees.md#what-no-rule-can-close), and the rules chose to serve. A refusal was kept in memory, and was judged by the backup's own entries.

**Fix.** The coordinators' log has a list of **awaited** servers, and none of them gives a lease for a shard that is in doubt.

- After a cold start, the leader lists every other server of each lone primary's shards, before it begins the epoch. Those shards are in doubt, and release no former holder.
- A server that has seen a later map is listed too, and puts every shard in doubt.
- A server leaves the list when its lanes speak on a link whose map it has taken, or when an operator gives it up. A watch alone is not enough, as the store may yet refuse the first map.
- A set that was handed over lists nobody, since its processes have run on. Nor does the first start after `restore`.

That replaces the leader's message about refusals.

| option | why it lost |
|---|---|
| The server waits by itself in each new epoch | It cannot tell a cold start from a change of the set. Replacing a dead host's coordinator would stop its partner's shards. |
| Put the partner back in the map as a mirror | It needs no new format, but every command would take that disk for whole. |
| Excuse a server that was declared lost before | The backup may be from before it returned and became the heir. |
| Await every server of the cluster | One that died long ago and has no shard would stop each start. |
| Drop the nominees | They also cover a newcomer beside a pair, and version 5. |

None of those was built.

**Tests.** `a_server_that_was_given_up_serves_nothing_under_a_backup_from_before_that`, which was expected to fail, and `after_a_power_cut_a_lone_server_waits_until_its_partner_is_back_or_lost` in the simulator.
`a_server_that_was_given_up_serves_nothing_under_a_backup_until_its_heir_is_lost` on real processes, and `a_server_that_has_seen_a_later_map_stops_even_shards_that_it_never_had`.
The simulator's scenarios for nominees, and two for the witness, run with the wait off, as it would hide what they check.

**Cost.** After a restart of all the coordinators, a degraded shard waits for its missing server or for `declare-lost`, even if that was given before. That narrows P2.
If a server is down and its twin from a copy of the cluster dials the original's leader, every shard stops until the true one is back or is declared lost. The log gains an edit in version 6.

## An heir on an empty directory

**Found by** reading, in a test of the operator's tools. Staged on real processes, the given-up server served old blocks as soon as its heir ran on an empty directory.

**Cause.** Any run under the map ended the wait, though an empty directory can refuse no map.

**Fix.** The leader gives no map to an awaited server whose directory has never had one. That server stores nothing, and sends no heartbeats, so `declare-lost` works while it waits.
Letting it run without ending the wait was not built: its next start would pass for one that remembers. I first turned away a directory with a damaged `map.seen` too, which hid its own, better message.

**Test.** `an_heir_on_an_empty_directory_does_not_end_the_wait_for_its_disk`.

**Cost.** After a restart of all the coordinators, an awaited server whose disk was replaced needs `declare-lost`, as a dead one does, and its shards wait until then.
That includes a planned stop of the whole cluster in which that server stopped before its partner and the coordinators.

**Its log.** That server's reminders said that no majority of the coordinators answers, since only the leader turns it away. They now give the leader's reason, which the same test checks.

## A partner on an empty directory

**How it showed.** The backup had a pair in sync, and the server that had gone on alone returned on an empty directory. Its heartbeat vouched for the map, and its partner served old blocks.

**A wrong guess.** I had this down as beyond any rule: every disk holds what it would after a power cut that cost a healthy pair one disk, "which must heal by itself". Only that last wish made it so.

**Fix.** A cold start awaits both servers of each pair too, and its newcomer. An awaited server on an empty directory gets no map, so it vouches for nothing, and `status` names the `declare-lost` that ends the wait.

| option | verdict |
|---|---|
| Await only the two of a pair, as a trial of 5 lines did | It closed the staged form. A newcomer that had led unknown to the pair could still vouch from an empty directory. |
| Put a pair in doubt while either is awaited | Needless: the awaited one gets no lease, and its partner may not drop it. |
| Delete `DroppedPartnerKnewEpoch`, which the simulator no longer missed | A cluster in version 5 has no list, and a leader of 0.5.0 lists no pair, so the loss would be back in each. Its scenario now runs with the wait and without. |
| Delete the nominees | The same, and they cover a newcomer that the backup has as a former holder, which is not awaited. Their scenarios run with the wait off. |

**Tests.** `nor_does_a_partner_on_an_empty_directory_vouch_for_a_backup`, which was expected to fail, and `a_power_cut_that_costs_a_disk_holds_only_its_shards…`.
The simulator now turns an awaited blank directory away too: `nor_does_one_whose_partner_wrote_on_and_is_back_on_an_empty_disk` fails without the wait.

**Cost.** A power cut that costs a disk needs one command. So does a new server that has never run, if the coordinators all restart while shards move to it. Every server gets its first lease one commit later.

## Left

All of these need coordinators that were started directly on a backup, without their hosts' notes.

- The server that went on alone returns on a disk that went back with the coordinators. Every disk then holds what it would after a power cut at the time of the backup, so no rule can serve in one and wait in the other.
- An heir that the backup does not name for the shard is not awaited until it refuses, if all that the backup names have run with no memory of the later map, or are declared lost. No list can name a server that was added after the backup.
- Nothing is awaited until version 6 is finalized, as 0.4.0 could not read the list.
