# 1043: half a second of TCP resets let a second engine in

**Found by** a check of [1002](1002-an-outage-is-no-sign-of-a-dead-engine.md)'s fix. **Open.**

**How it showed.** A standby tried a plain exclusive open ten times a second. The holder's firewall reset its connections for 0.5 s, and the standby attached, in 6 of 6 rounds. Nothing was lost, and no answer was wrong.

**Cause.** A server takes a holder whose connections have all ended for dead. A reset from a firewall looks like that of a killed process.

**Options,** of which none was built.

| option | what it costs |
|---|---|
| count a hang-up with no `Goodbye` as silence | every restart of a crashed engine waits up to 3 s more |
| do so only after a reset | a killed process that has unread bytes resets too, and a proxy that restarts may not |

**Test.** `resets_let_a_second_engine_in.py` is expected to fail.
