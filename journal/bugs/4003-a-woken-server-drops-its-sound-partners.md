# 4003: a server that wakes from a pause of 2 to 3 s drops its sound partners

**Found by** an independent test at the start of 0.7.0.

**Breaks** P6, V15 (idle shards fail over as busy ones do), H1. Only one server fails, by SIGSTOP and SIGCONT alone. No wrong answer.

**How it shows.** Four servers, and no node is connected. Server 3 pauses for 2.4 s, runs for a moment, and freezes again. In that moment it makes itself the only copy of
120 to 160 of its 160 shards, also those that it only mirrored. A node that starts 4 s later finds the cluster `unavailable` (`not-serving`, `server-silent`), and its calls fail at their timeout
(31 to 130 of 400) for as long as the server stays frozen. If its host then dies, the sound partners need `declare-lost`.
Without the second freeze, the sound servers are still the ones that are thrown out and resynced.

**How often.** 4 of 4 with the script, and 4 of 4 single pauses of 2.3 to 3.5 s. Control (one long freeze): the longest call takes 0.2 s. With a busy node it did not show (0 of 2), as the failover then takes under 2 s.
By the code it needs only a failover that takes over 2 s, which failures.md also gives for large clusters and for the leader's host on crowded cores.

**Cause.** Partners hang up on a silent server after 2 s, but with no node to vote the verdict takes 3 s. The woken server found its links closed. A link's lag leaves out the server's own pauses, so they counted as prompt, and their ends as the partners' deaths.

**Fix.** A reset proves nothing if the link's last answered heartbeat is a second old by the clock, pauses included. The fix of [4000](4000-a-server-whose-links-are-reset-takes-the-shards.md) would not do alone, as the first partner to answer again would vouch for the resets of the others.

**Test.** `a_server_that_wakes_after_its_partner_has_hung_up_drops_nobody`, in the simulator, fails without the guard `PauseExplainsReset`. The script is failover/a_woken_server_drops_its_sound_partners.py.

**Cost.** If a partner really dies during such a pause, its shards wait for a verdict.
