# One kind of connection

Tools, map links, coordinators and the data path each had their own framing on top of the same TLS channel, and there were two hellos with two
versions. Every call to the coordinators started a thread and a handshake for each of them, in a database's process too.

## Framing

There is now one hello with one version, and one `Framer`, which has no I/O. A blocking `Connection` drives it for tools, calls and map links, and
coordinators drive it from Tokio.

The data path keeps `Links`. It shares the channel, the frames and the hello, but decodes all its links in one buffer, and an idle link holds none. Putting the others on
`Links` would give every tool a poller and 1.5 MiB of inbox, and the coordinators a second event loop beside Raft's.

All that `Links` knows of TCP is in `links/tcp.rs`: dial, watch, receive, send and finish. A transport over datagrams could stand there if it
offers an ordered stream, or behind `NodeNet` and `ServerNet` if it does not. It is a file and not a trait, since one implementation cannot show what the trait should be.

## Calls

| option | against |
|---|---|
| Keep a connection for calls in every process | Doubles the places that a leader needs. |
| Only the map link | Tools have none, and a link that has no leader would need its own retries and its own errors. |
| **First an open connection, and after 100 ms the race** | A frozen leader costs a call those 100 ms. |

A process with a map link calls on that. A tool keeps the connection that last answered, which the coordinator closes after 2 s of quiet. An order applies once however many
copies arrive, so the race may repeat it, and every failure is still reported by the race alone. A change of the coordinators always races, as it needs the welcomes.
`status` still asks each coordinator on a thread and a connection of its own.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- An end changes its key with a `KeyUpdate` after 2^20 records, or when the other asks. A record that was changed, repeated, dropped or moved ends the connection.
- A `Probe` is followed at once by a frame of 9 KiB. If that lane runs, the server answers with the greeting `Echo`, which is as long, and takes another hello.
- A limited node's id is the first 8 bytes of the SHA-256 of the id in its hello and its credential's name, with both ids little-endian.
- A server that knows of revocations sends them all to each partner and node, and again when there are more. Such a frame's body is `7e`, a list of serials, and a `proof::Attestation` of up to 32,768 that covers them. It leaves out those that it has only from other servers.
- A connection's turn is 256 KiB and 128 frames, or one frame for a tool. Four turns in a round go to handshakes. Writes get `Busy` while a partner's link has about 0.1 s unsent, and at least 512 KiB. At 256 MiB it is closed.
