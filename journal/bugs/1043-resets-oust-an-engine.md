# 1043: half a second of TCP resets let a second engine in

**Found by** a check of [1002](1002-an-outage-is-no-sign-of-a-dead-engine.md)'s fix.

**How it showed.** A standby tried a plain exclusive open ten times a second. The holder's firewall reset its connections for 0.5 s, and the standby attached, in 6 of 6 rounds. Nothing was lost, and no answer was wrong.

**Cause.** A server took a holder whose connections had all ended for dead. A reset from a firewall looks like that of a killed process.
A holder speaks only to primaries, so a server that had just come to lead also took it for silent.

**Fix.** Only a `Goodbye` shows that an engine has ended. Any other end of a connection is silence from its last word on, which also counts towards an outage. A lane that has led none of its shards for 3 s gives no verdict. It remembers a holder's `Goodbye`, so that neither wait follows a clean stop.

While a lane cannot tell, it answers with revision 0, which every release ignores. It used to give no answer, so the asker would have hung up on a healthy server after each crash. `TakeOver` accepts that answer, and no longer waits.

PostgreSQL's postmaster killed its agent at every stop. It now sends `SIGUSR1` first, on which the agent says goodbye.

| option | why it lost |
|---|---|
| wait only after a reset | a killed process that has unread bytes resets too, and a proxy that restarts may not |
| call the holder alive for those 3 s | a restart after a crash would be refused, where it now waits |

**Tests.** `resets_let_a_second_engine_in.py`. In the simulator, `an_engine_whose_connections_are_reset_is_not_taken_for_gone`, `a_server_that_has_just_come_to_lead_gives_a_running_engine_time_to_find_it`
and `an_engine_is_gone_at_once_if_it_closes_and_after_three_seconds_if_it_is_killed`.

**Cost.** The successor of an engine, gateway or agent that ended without closing waits up to 3 s longer. If the servers have heard no node since, it waits the whole 3 s, however long ago that was.
A takeover in PostgreSQL's `lost_hosts` took 6.0 to 9.5 s on a busy host, and 4.6 to 5.4 s once its start had ceased to wait for its own `rebuild`.
