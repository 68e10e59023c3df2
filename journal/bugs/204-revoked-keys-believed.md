# 204: commands and starting servers believed revoked keys

**How it showed.** A revoked coordinator's key, at its old address, said that it was the only coordinator. Commands and a restarted server
believed it. `status` and `audit` took a revoked server for a healthy one.

**Cause.** Only a map link noted revocations, and one welcome could replace the whole set of coordinators.

**Fix.** A coordinator lists its revocations before its welcome. Its set, its answers and its own list count only once a majority has answered and has
not listed it (rule 58). The majority may be of the set that it names, if that has 3 or 5 members, so an old cluster file with one living member still works.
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

## Closed for running nodes

**Tried first.** A node that hears no majority simply stops. That stopped a node which was cut only from the coordinators, though its server was true, and the protocol promises that such a node goes on.

**Fix.** A node that is served while it has heard no majority for 3 s asks each coordinator through a tunnel of that server. It stops only if no majority has vouched for the server 9 s later.
Only leases and answers start that time, so an outage of the coordinators ends no connection. A revoked coordinator is one voice, and keeps no node going.

| option | why it lost |
|---|---|
| Believe a server while a second is heard | It stops a true lone survivor of two, and two stolen keys pass. |
| The coordinators sign the time, and servers pass it on | It rests on wall clocks, and costs every node messages all the time. |

Neither was built.

**Tests.** `a_node_that_hears_only_a_revoked_server_refuses_it` was the expected failure. It now reads for 13 s, where it slept for 5, and `an_idle_node_that_hears_only_a_revoked_server_refuses_it` sleeps for 13.
`a_node_that_is_cut_from_the_coordinators_goes_on_with_one_true_server` fails without the tunnel.

**Cost.** One query of version 6. A node that is cut from the coordinators makes two handshakes for each of them about every 3 s.
It stops if most of the coordinators that it knows are replaced during the cut.

**Left.** A review led to the idle test, which showed that a node with no lease to renew is not served, so its time does not start. After 13 s of sleep it believed the key for 9 s more, in 4 of 4 runs.
`an_idle_node_that_holds_no_block_refuses_such_a_server` is expected to fail. Probing the servers would not help, since a thief can refuse as a true server does in an outage.
Counting from the last majority would close it. But a true server can serve before its node hears the coordinators again, so every long outage or pause would end connections and empty caches. That was not built.

**`status` and `audit`** name a revoked server again while the coordinators are down. A server's status has its signed revocations, which count only then. The test is `the_tools_refuse_a_revoked_server`, as strict as it first was.
