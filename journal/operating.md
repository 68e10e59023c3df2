# Running it from the manual

We set a cluster up from `docs/` alone, with six servers and three coordinators in network namespaces, so that TLS was on.
One host was a Debian 12 container with systemd as its init, and the package. The load was
`bench --workload larkspur --size 512MiB --rate 10k`, on eight cores and a shared disk. No run had an error or a wrong answer.

| step | result |
|---|---|
| restart each server, then each coordinator | longest wait 8 ms; 17 to 23 ms with `systemctl restart` |
| stop the leading coordinator and its host's server together | 507 ms; [now](coordinators.md#a-leader-that-is-stopped) 21 ms in four stops, and 74 ms in eight staggered ones |
| add a seventh server | 17,846 blocks copied; an even share is 18,725 |
| drain one, of 14 shards | 18,774 blocks; 14 average shards have 19,115 |
| kill one, with `remirror_after = "4s"` | four others sent its shards at once; longest wait 0.6 to 0.7 s |
| overwrite 20 stored blocks | the scrub repaired 20 |
| trim 1 GiB with a node's credential | 1.75 s; now 0.04 s |
| `systemd-analyze security` | 5.5; now 1.5 |

Every test had passed before this. What they missed was two things at once, or a process that is refused rather than
ignored: a host's reboot, a `status` that took its own revocation for an outage, and a starting server that spun because the
refusal came back faster than the timeout that paced its loop.

## A revoked node

Its calls waited 30 s, in case a new credential came.

| option | verdict |
|---|---|
| Fail at the first refusal | Not built. An operator who revokes within a second of copying the new file would cause errors, and so would one full server. |
| A greeting that says "revoked" | Not built. It has the same race, and covers neither another release nor a limit. |
| Fail once refusals have lasted 2 s, with no server connected | Chosen. A read just after the revocation failed in 1.5 s, and the next in 23 ms. A new file ends it. |

It is looked at once a tick, so no read pays for it.

## Listing with a node's credential

A trim and an export ask servers which blocks hold data, on a tool's connection. A message on the node's own connection would
have gone through the node's state machine for the sake of two tools. Instead a node may open a tool's connection and ask that
one question, about its own volumes. Such connections have their own limit, or a reader could lock `status` out.
