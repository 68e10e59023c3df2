# 204: commands and starting servers believed revoked keys

**How it showed.** A revoked coordinator's key, at its old address, said that it was the only coordinator. Commands and a restarted server
believed it. `status` and `audit` took a revoked server for a healthy one.

**Cause.** Only a map link noted revocations, and one welcome could replace the whole set of coordinators.

**Fix.** A coordinator lists its revocations before its welcome. Its set, its answers and its own list count only once a majority has answered and has
not listed it (rule 36). The majority may be of the set that it names, if that has 3 or 5 members, so an old cluster file with one living member still works.
A server reads `map.known` before it dials. The tools take the map's revocations with its servers, and so does `bench --listen`.
Without coordinators they take the other servers' word, and `credential revoke` leaves `revoked.txt` among its host's credentials.

**Tests.** `tests/security/impostor.rs`, `the_tools_refuse_a_revoked_server`, and `the_host_that_revoked_a_key_refuses_it_when_nobody_else_answers`.

**What lost.** Believing every list of revocations: the revoked key would then revoke the true coordinators.

**What remains.** A process with no memory cannot tell a majority of revoked keys from the true set. docs/security.md lists the cases.

**Tried against it.** One server could make `status` call every other revoked, though the coordinators answered. The tools now ask the map before they
believe that (`the_tools_believe_the_coordinators_over_a_server_that_calls_another_revoked`). A command that reaches only a revoked server, on a host without
`revoked.txt`, cannot tell it from the last true one. `a_command_that_reaches_only_a_revoked_server_refuses_it` shows that, and is expected to fail.
No fix exists for a command that must work without the coordinators: its files and all that it hears are the same as if nothing had been revoked.

**Cost.** A new frame from coordinators, a field in a server's status, and a file. `status` asks the servers twice once anything has been revoked.

Found by: the review of 317d1f6.

## Closed for commands

The entry above proves that a command cannot both work without the coordinators and refuse a revoked server. Nothing is served without their majority any more, so the first was given up, in b52b45cb.
`status`, `audit` and `lost-blocks` print what they heard as unverified, and fail. `healthy` is false then. The servers' word on revocations went from their status, and so did
the discovery of servers through each other, which had a command dial whatever address a server named.

**What lost.** Printing nothing: an operator needs `status` most in an outage. Failing at once: every election would then fail a health check, so these commands wait up to 3 s for one.

**What stays.** Servers still pass signed revocations and lists of volumes to nodes. That serves a node which alone is cut from the coordinators, while they have a majority.
Such a node, if it hears no true server either, still believes someone who has stolen a server's key. A revoked server that runs the true program gets no lease, so its nodes wait.
To close the rest, every node would need a lease from the coordinators, or proof of its server's.

**Cost.** Without a majority, a cluster file that lacks a server no longer finds it. An audit names it as unreachable.

## A node that hears no majority stops

This was weighed again after 0.4.0, and not built. As it stands it would break a promise: a node that is cut only from the coordinators follows a takeover and goes on (`PartnerTellsWhoLeads`).

- Believing a server only while a second process is heard keeps that promise, as every true process passes revocations on. But a stolen host has a server's key and a coordinator's.
- The whole fix lets a node hear the majority through any server: it sends a nonce, and gets back the coordinators' signed lists. A thief can then only pass on the truth, or nothing.
  That is a new exchange, which 912 could share.
