# Authentication

The first version trusted its network. Anyone who reached a port could read every block, pose as a mirror or delete a
volume. The aim was to authenticate every connection, loopback included, without slowing a RAM hit on loopback, and to
encrypt the rest for under 15% of a hit's wait. [docs/security.md](../docs/security.md) describes the result.

All figures are from a 32-core machine with a load average of 60 to 90, so they are noisy. Each comparison alternates.

## One handshake, two ways to go on

| option | verdict |
|---|---|
| A challenge and response on a shared secret, with TLS beside it | Not built: a handshake of our own, and two kinds of credential. |
| TLS on every byte | Built, as `encryption = "always"`. It adds about 20% to a hit on loopback. |
| TLS for the handshake, and then both ends send `close_notify` | Chosen for loopback and for `"never"`. |
| Kernel TLS | Not built: it needs a kernel module, so rustls would have to stay as a fallback. |

ALPN settles which, so the choice is covered by the handshake's signatures. A link that goes on in the clear frees its TLS
state, which leaves the steady path with a few branches and no new allocation or system call. We did not time that
against the previous commit, as the noise here is larger than the effect.

The hard part is the border. One `recv` can hold the last TLS record and the first clear frame, and rustls keeps whatever
it is given. So `Channel` hands it one record at a time. It does no I/O, and serves the event loop, blocking tools and tokio alike.

## What encryption costs

```sh
cargo run --release -p onecopy-compare --example encryption -- target/release/onecopy
```

It runs a clear and an encrypted cluster in turn, on loopback. These figures are from 4 or 8 reserved cores of a Xeon with
AVX-512, whose other cores were busy. Some runs of either kind are 5 µs slower throughout, so trust the medians only roughly.

At first encryption added 6.6 µs to a hit that ships an eviction. Such a hit encrypts two blocks and decrypts two. We guessed
that ring lacked the vector AES instructions. It has them, and the cipher was only 3.8 µs. The rest was rustls, which allocates
twice for a record and copies it five times between the two sockets.

| sealing 8,230 bytes in place, ns | ring 0.17 | AWS-LC (aws-lc-rs 1.20) | graviola 0.4 |
|---|--:|--:|--:|
| AES-128-GCM | 958 | 687 | 813 |
| AES-256-GCM | 1,142 | 797 | |
| ChaCha20-Poly1305 | | 4,496 | |

A short record takes 0.1 µs, so a larger record would save little, and TLS allows only 16 KiB anyway. We built two other ways.
Each cell is clear, then encrypted, as the median of three to seven runs. Times are µs.

| | rustls's records (eb949e5) | ours, on ring (eb7dc34) | ours, on AWS-LC (42e4c82) | the same, later (34cb622) |
|---|--:|--:|--:|--:|
| one hit with an eviction, p50 | 15.3, 21.9: +43% | 15.0, 19.4: +29% | 15.0, 18.2: +22% | 15.4, 18.7: +21% |
| its p99 | 35.8, 51.9 | 34.5, 45.3 | 34.7, 42.7 | 39.7, 46.8 |
| one read without, p50 | 15.5, 19.0: +23% | 15.1, 19.0: +26% | 15.9, 17.3: +9% | 21.5, 23.6: +10% |
| its fastest run | 15.0, 18.7: +25% | 14.8, 17.3: +17% | 14.9, 17.0: +14% | 16.3, 18.6: +14% |
| batched hits a second for a server core | 211k, 116k | 218k, 128k | 185k, 160k | 210k, 148k |
| 2 + 4 under `larkspur`, a hit's p50 | 22.9, 36.9: +61% | 22.7, 28.7: +27% | 20.9, 28.5: +36% | 20.8, 25.3: +22% |
| its p99 | 87, 147 | 79, 110 | 71, 92 | 71, 84 |
| the mean of all misses there | 119, 141: +19% | 118, 128: +8% | 116, 125: +9% | 116, 122: +5% |

The read without an eviction comes from tmpfs, and stands for a hit: it sends the same bytes and takes as long.

**On loopback the goal of 15% is met without an eviction, and missed with one, at 21%.** Of the 3.2 µs that are left, four
passes of the cipher are 2.7. In a profile, our own functions come to a twentieth of the cipher's time. So the goal holds
wherever a clear hit takes 22 µs, or 30 under load, which a real network should exceed. We have not measured over one.
A saturated server does about 30% fewer hits, so size its cores for that.

| option | verdict |
|---|---|
| Our own records on rustls's keys | Chosen. Its kernel API is meant for this, and it still derives every key. |
| AWS-LC for the records | Chosen. It also writes to another buffer than it reads, so encrypting copies nothing. It adds about a minute of CPU time to a build, and needs only the C compiler. |
| AWS-LC for everything | Not built. It gathers entropy for 28 ms before its first random number, which would triple a command's time. Only a variable at build time turns that off, and `cargo install` would not set it. So there are two libraries. |
| rustls's unbuffered API for the records | Not built. By its source it still allocates and copies once each way. We use it for the handshake. |
| Sending evictions after the request, while the node waits | Tried for those to other servers: 14.8 and 17.8 µs, which is the same share, and no gain under load. It costs a send for each. |

We had written here that we would rather not own a record layer. It is about 240 lines (`split`, `key` and `records` in
`processes/auth/src/channel`), and it is tested against rustls's own in both roles, through changes of key. A key seals 2^20
records, a twentieth of what RFC 8446 allows. A busy link reaches that within a minute, so changing keys is routine: a run of 3.1 million
hits over two links had no error.

### On a processor without AVX-512

All of that was on a Xeon. On an EPYC with Zen 3 cores, AWS-LC falls back to 128-bit AES, while ring has a 256-bit version. So
we built the records on ring again (that code is gone), and the two took turns. Each figure is a median of three runs.

| | clear | AWS-LC | ring |
|---|--:|--:|--:|
| one hit with an eviction, p50 | 24 to 30 | 35, 35, 34 | 38, 36, 33 |
| batched hits a second for a server core | 128k to 163k | 93k, 64k, 82k | 102k, 104k, 91k |

There the wait is the same, and about 30% over a clear hit's, and ring does a fifth more hits. On the Xeon AWS-LC won both. It
stays, as newer processors of both makers have AVX-512. On another host of the Zen 3 kind, a hit went from 23 to 45.

### One library after all

The 28 ms belong to AWS-LC's generator alone, and a handshake needs random bytes in just two places: its nonce and its X25519 key.
rustls lets both be supplied, so they now come from the kernel, and ring is gone. `volume list` took 9.2 ms with ring and 10.2
without (medians of 40 runs in turn, on a busy Zen 5). Only issuing a credential still seeds the generator.

## Strangers who flood

`cargo test --test security pests -- --nocapture`: one thread dials as fast as it can, keeps 3,000 connections, and finishes no
handshake. Meanwhile others dial. We had thought that the limits covered this.

| the pest sends | before | after |
|---|---|---|
| a server a hello | 1 of 5 dials failed | none fails; 0.2 s each |
| a server 60 KB of a hello | 4 of 5 failed; 28 MiB more memory | none fails; 11 MiB |
| a coordinator the same | 281 MiB more memory | 52 MiB |
| a coordinator a byte to a record | 1.3 s a dial | 1 ms |

A handshake now has 24 KiB and 32 records, and a full listener displaces a connection of the address that has the most. That was
not enough, as both kinds of process served the newest first. A server put each round's new handshakes ahead of those that it had
put off. A coordinator accepted on the thread that shakes hands, and dials were reset until accepting had its own.

An open link's round trip still rises to about 1 ms in such a flood, as four handshakes take their turns in each round.
A node with a credential can hold an unfinished frame of 1 MiB on each of its connections, and nothing limits those but the 4,096 places.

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

With our own records, the handshake ran again for 5.3 million inputs. The target `records` changes, cuts, repeats and moves the bytes of
an encrypted connection, and ran 143,000 scripts. Neither found anything.

## Whose word counts in 0.4.0

The command tells each server and coordinator itself. After 10 s it fails, and names those that have not confirmed. Where `issued.crt` and `authority.key` are, it does not wait for the
credential's own holder, nor for a process whose credentials are all revoked. The revocation stands either way, and spreads: coordinators pass it
to all who dial them, and servers to their partners and nodes. Run the command again to learn when all have it.

A server's word needs the signature of a coordinator or an administrator that is not known to be revoked. It counts only with a process that has heard no leading coordinator for 3 s, and only until that server's own credential is revoked.
Against a coordinator it takes the word of two servers. None of this is stored. So stolen servers' keys cannot have anybody refused.

Commands and new nodes learn of revocations from the coordinators, and believe none of those until a majority has answered and has not listed it
as revoked. So one revoked coordinator's key misleads nobody. Without that majority, a new node waits, and a command marks what the servers say as [unverified](../docs/commands.md) and fails. Two cases remain, on a host whose
`credentials/` lacks the latest `revoked.txt`:

| who | still believes |
|---|---|
| a command or a new node whose cluster file leads to the revoked keys of two coordinators, or three of five | Those coordinators. Hand out the new file after each change. |
| a node that is cut from every coordinator | A revoked server, until it hears another server. A revoked coordinator, until it hears two. |

| it sends | read-write | read-only |
|---|---|---|
| reads | its volumes | its volumes |
| writes, claims, attachments | its volumes | refused |
| the bytes of an eviction, a lend or a surrender | taken | ignored; the server reloads the block from flash |
| "I cannot reach that server" | counts towards a majority of nodes | ignored |
| "I have seen a later write than this disk has" | believed with a server's signature, and otherwise only that node is refused the shard | the same |
| which blocks hold data, for a trim or an export | its volumes | its volumes |
| other inspection, orders, proposals | refused | refused |

A server signs each later version that it shows such a node. That signature also counts in a copy of the cluster that has the same authority. So if a server's key
was stolen, or nodes can reach such a copy or have a signature from before a `restore`, a node can still stop a shard until `accept-loss`. A revoked key counts only from a server's start until it is in sync with a partner.

Its node id is derived from its credential's name, so it cannot displace a node of another name.

What the credentials of one name can take:

| of | it gets |
|---|---|
| a server's or a coordinator's connections | All that are free. When none is, whoever has the most gives its newest up to a newcomer with fewer. |
| a server's memory, in unfinished frames and unread replies | 128 MiB. Past 32 MiB its connections take smaller turns, and at the limit the largest are closed. Unfinished frames of over 16 KiB get 32 MiB of it. |
| a server's 2,048 tunnels, or fewer if it may open few files | As with connections. Each takes 64 KiB. A [relay](../docs/health.md) dials only the servers in the map, and reads nothing unless `encryption` is `never`. |
| a shard's 512 places for writes that await a challenge or other nodes' turns | As with connections. The write that gives way is tried again by its node. |
| a coordinator's memory, in the same | 64 MiB. A connection that would add to that is closed. |
| grants, for a database node's credential | In each shard 131,072, which is 1 GiB of blocks, or half as many as the server's `ram` has blocks if that is more. Each takes about 64 bytes. Past that, reads are answered but not cached. An attached engine is still granted every block that has been written. |
| an audit's time | 20 s for each node, and 0.5 ms for each block that it holds or is asked about. A node that takes longer is named as unreachable. So is one that shows 16,384 more copies that no server lists than copies that one does. |
| a server's status | 256 bytes for each node's label, and less in a crowd |
| the kernel's memory, in unread replies | 256 KiB for each connection |
| time | 10 s to finish a frame. A connection that reads nothing is closed after 30 s, or 10 s at a coordinator. |

## Watchers and operators

`status` needed a credential that could read every block. A new field on an administrator's claims would have been the least code, but postcard ignores bytes
after what it expects, so 0.5.0 would have taken a watcher for an administrator. They are new variants of `Holder` instead, which it cannot parse. With a real
0.5.0, its command line said that the file names no holder, and its servers and coordinators hung up, for both roles and for `status`, `volume create` and `read`.

We went through what shows a block by a detour. These are an administrator's:

| what | why |
|---|---|
| `audit`, and the list of copies that `recover` sets aside | They carry each block's CRC, which confirms a guess at a page. |
| Turning compression on | The time to expand a block depends on its contents. |
| A clone | Its name may be one that some node's credential lists. |
| A shrink, a detach, a rollback, an import | The tool is a database node, and a node may read what it may write. |
| Revoking | Servers believe only an administrator's or a coordinator's signature on one. |

An operator may give a server a new address, which shows nothing: whoever answers there needs that server's key.

## Changing the authority

| option | verdict |
|---|---|
| A file of trusted authorities beside each credential | Not built. 0.5.0 would not read it, and a database's credential is often one mounted file. |
| The old authority signs the new one, so that two steps do | Not built. Processes send only their own certificate, and so do their signed statements. |
| Three steps, each of which rewrites the credentials' files | Chosen. A file could always hold several authorities, and is read again when it changes. A cluster of 0.5.0 went through all three, and took a write after each. |

Dropping an authority from the file was not enough. A thief with the old key can sign a serial that no list has, and an open connection was checked only against
revoked serials. So a handshake now notes which authority vouched, and the periodic check ends connections of a retired one. We ask which key verifies the
certificate, as its key identifier is the forger's to choose. A process that has only ever trusted one authority skips that second verification.

## Expiry

Only the authority's host knows what was issued, and most of that is not in use. Every process has a link to the coordinators, so they list the credentials on their
links that end. One that has ended cannot finish a handshake, and would vanish from the list just when it matters. So it stays for a day, or until its holder is back on that host.

## A second look at roles and the change

Thirty commands were run as a watcher and as an operator, on a volume with a known secret, a snapshot and a clone. None showed the secret, and each order that was carried out or refused by a process had its line in the access log.
An operator's `volume create --compression` makes the volume, is refused the compression, and says so. `volume detach` of a volume that is not attached exits 0 for anyone, as it does nothing.

The change of authority was then run under PostgreSQL, with steps repeated and out of order, a credential issued in between, one whose file had been moved away, and one revoked while `revoked.txt` was gone.
The revoked one was not renewed, and a server and a coordinator restarted afterwards. It found [1570](bugs/1570-three-surprises-in-a-change-of-authority.md). With the file's owner put right, all 73 commits went through.
