# Authentication

The first version trusted its network. Anyone who reached a port could read every block, pose as a mirror or delete a
volume. The aim was to authenticate every connection, loopback included, without slowing a RAM hit on loopback, and to
encrypt the rest for under 15% of a hit's wait. [docs/security.md](../docs/security.md) describes the result.

All figures are from a 32-core machine with a load average of 60 to 90, so they are noisy. Each comparison alternates.

## One handshake, two ways to go on

| option | verdict |
|---|---|
| A challenge and response on a shared secret, with TLS beside it | Not built: a handshake of our own, and two kinds of credential. |
| TLS on every byte | Built, as `encryption = "always"`. It adds 45% to a hit on loopback. |
| TLS for the handshake, and then both ends send `close_notify` | Chosen for loopback and for `"never"`. |
| Kernel TLS | Not built: it needs a kernel module, so rustls would have to stay as a fallback. |

ALPN settles which, so the choice is covered by the handshake's signatures. A link that goes on in the clear frees its TLS
state, which leaves the steady path with a few branches and no new allocation or system call. We did not time that
against the previous commit, as the noise here is larger than the effect.

The hard part is the border. One `recv` can hold the last TLS record and the first clear frame, and rustls keeps whatever
it is given. So `Channel` hands it one record at a time. It does no I/O, and serves the event loop, blocking tools and tokio alike.

## What encryption costs

`onecopy bench --workload ram-hits --nodes 1 --depth 1 --duration 3s --size 64MiB`, release build, two servers, six runs
each. Every hit there also ships an 8 KiB eviction. The table has the median and the range of the runs' medians, in µs.

| addresses | clear | encrypted | added |
|---|---|---|---|
| 127.0.0.1, `"remote"` against `"always"` | 16.7 (15.5 to 20.4) | 23.8 (23.2 to 25.7) | 7.1 |
| 10.9.0.x in a network namespace, `"never"` against the default | 16.8 (16.2 to 17.9) | 25.5 (22.8 to 27.0) | 8.7 |

So the goal is met where a hit takes 60 µs or more, and the cost is 7 to 9% of the 100 µs that the design expects of a real
network. It is missed on loopback, at 40 to 50%, which is why loopback is clear by default. We have not measured it over a
real network. In a profile of a node, AES took 12% and copying 16%. rustls copies and allocates for each record. Our own
record layer on its keys would avoid that, but we would rather not own such code.

## What a handshake costs

`cargo test --release --test security -- --ignored --nocapture`: 250 nodes dial one server at once, while a tool asks it
one question after another. Seven runs each.

| key exchange | the server's CPU for each | all are in after | the tool's longest wait |
|---|---|---|---|
| the provider's default | 897 to 951 µs | 230 to 242 ms | 3.2 to 8.2 ms |
| X25519 | 248 to 277 µs | 67 to 73 ms | 0.9 to 2.9 ms |

We had assumed that the default was X25519. It is P-384, which `openssl s_client` showed. A round gives four turns at most
to handshakes, so open links never wait for the whole crowd. A server's cost depends on the nodes, not on the other
servers. A coordinator shakes hands on a thread of its own, away from Raft: 1,000 processes had their first map after
2.1 s, against 0.4 s without TLS on a quieter machine.

## Clocks

Certificates are valid from 1970 to 9999, and revocation is in the map, so nothing that a cluster needs depends on the date.
For those that do expire, a process reads the date once and counts on with the monotonic clock. No test sets the clock.

## What a node can claim

- **Bytes.** A shipped eviction is checked against a CRC, which anyone can match, and a reclaim even supplies the CRC. A keyed
  hash of each grant would cost every read. Instead a server drops the bytes of a node that may not write, and reloads.
- **Its id.** An id in the certificate would allow one process for each credential, and a prefix would leave too few random
  bits. The id is a hash of the credential's name and the node's own random number.
- **Versions.** At first every node that may write was believed when it said that it had seen a later write than the disk
  has. Fuzzing a live server showed the result at once: a tenant of one volume stopped a shard for all volumes. Ignoring all
  limited nodes would have weakened the check for a disk that was set back. Now a writer is believed only until the server
  has been in sync with a partner, which is when such a disk shows.
- **Memory.** A node that repeated a read of a block that waited for flash grew the list of readers without limit. Now its
  earlier read is answered `Busy`.

## Fuzzing

libFuzzer ran each target for five minutes, on the stable toolchain without a sanitizer, and found no panic, hang or large
allocation: messages 10.0 million inputs, NBD 10.3, traces 6.8, the handshake 5.1 and cluster files 5.0. Random bytes do not
get past the disk formats' checksums, so the store has only its seeded tests, which damage a head and seal it again. The
coordinators' log is not fuzzed.
