# The tree

Every crate used to be in `crates/`. Seven commits, 3c8aece to 58e94cb, sorted them and renamed some types. Older entries of this
journal may use the old names.

## Folders

| folder | crates |
|---|---|
| `rules/` | `wire`, `protocol`, `server`, `policy` |
| `processes/` | `server`, `store`, `coordinator`, `cluster`, `net`, `auth`, `os`, `copy-log` |
| `crates/` | `client`, `pool`, `capi`, `nbd`, `sqlite` |
| `tools/` | `launch`, `inspect`, `monitor`, `plan` |
| `rigs/` | `sim`, `chaos`, `check`, `fuzz`, `bench`, `compare` |

`crates/` stayed for what users link, because their instructions point there: a Rust program depends on the path `crates/client`,
and a C program installs its header from `crates/capi`.

| change | gain |
|---|---|
| Clocks, bells, durable files and random numbers went from `net` and `auth` to `os` | The store no longer depends on the network or on credentials. |
| The copy log left `net` | The transport no longer knows of caches. |
| The server's rules and the replacement policy left `protocol` | A database no longer builds the server's state machine. |
| `rules/clippy.toml` bans clocks, sockets, files, threads and randomly ordered maps | Clippy checks that the rules do no I/O, and so that a seed replays. |

The certificate generator got a feature rather than a crate. `authority`, in `auth` and passed on by `cluster`, turns on `rcgen`.
The command line, `launch` and the tests ask for it. A database only shows a credential, so it builds without.

## Names

Several words had more than one meaning, and some were private metaphors.

| old | where | new |
|---|---|---|
| the crate `onecopy-process` | | `onecopy-os` |
| `onecopy_protocol::server`, `::policy` | | the crates `onecopy-server-rules` and `onecopy-policy` |
| `Engine` | the client's core | `Runtime`. An engine is now only a database with its own buffers. |
| `Errands` | the client | `Submissions` |
| `Seat` | the map | `ServerInfo` |
| | placement | `Candidate` |
| | a coordinator's connections | `Permit` |
| | SQLite's locks | `LockEntry` |
| `Panel` | the coordinators | `VoterSet` |
| `Standing` | a node's attachment | `AttachmentState` |
| | a coordinator's recovery | `Progress` |
| | a block in storage RAM | `Rank` |
| | a primary's follower | `SyncState` |
| `Stance` | heartbeats | `ReportedRole` |
| `Legacy` | the fence | `PreviousTerm` |
| `Rivalry`, rival | sharing a block | `Contention`, contender. In the rules, a rival is now only what gets a write challenged. |
| `Sweep` | the store's journal | `Compaction` |
| | a node's hidden frames | `Reclaimer`. A sweep now only frees a server's void entries. |
| `Grant` | the wire | `LeasedGrant` |

Later commits renamed `Stretch` in the store's replay to `Segment`, `Tenure` to `ServerLock`, `Ruling` to `Decision`,
`Reseat` to `ChangeVoters`, and `Shortfall` to `LoadFailure`.
