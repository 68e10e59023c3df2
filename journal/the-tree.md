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

## The rules in folders

`rules/server` had 44 files side by side, and `rules/protocol` mixed the node's rules with the map's. 6d48aab4 sorted them.

| from | to |
|---|---|
| `rules/protocol/src/node/` | the crate `rules/node` |
| its `map_rules`, `restore`, `runs`, `last_known`, `lone_lease` and `fate` | the crate `rules/map` |
| the server's files | `cache/`, `health/`, `inspect/`, `lane/`, `repair/`, `replication/`, `sessions/` |
| the primary's | `primary/{cache,repair,replication,sessions,writes}/` |

| old | new |
|---|---|
| owed, hole, crawling | damaged, missing, slow |
| `Deposit`, and its `Ticket` | `ShutdownImage`, `ShutdownPermit` |
| `Kinship` | `SameCluster` |
| the history's `Mark` | `MapMark` |
| the server's `Lineage` | `MapAncestry` |
| `Witnesses` | `NodeReports` |
| `Badge` | `GrantSlot` |
| the client's `Attendance`, the server's `attendance.rs` | `SocketOwner`, `sessions/attachments.rs` |
| `Pace` | `ReadPace`, `CopyWindow` |
| `Hearing` | `LinkHearing`, `LastAnswers` |
| `Run`, where it was no process | `VolumePart`, `Stream`, `Streak` |
| `Held` | `Locked`, `HeldWrite`, `KeptOnFlash`, `HeldProposal`, `OpenFile` |
| each `PATIENCE` | what it waits for, such as `PEER_TIMEOUT` or `ROLL_CALL_WAIT` |

## Folders that hide their state

Folders alone hid nothing: any file could set any field through `Host`. Three now have private submodules and fields, and a `mod.rs` that exports their interface.

| commit | change | gain |
|---|---|---|
| cbccbd8f | `Contests` and the sessions' ids went into `Nodes`. | Only `sessions/` can admit or drop a node. |
| 490cf67b | The staged blocks went from `Host` and the primary into `Ram` and `cache/staging.rs`. The policy is private. | No copy enters or leaves a server's memory without its event. |
| d2a906d8 | `Health` holds `Device` and `Echoes`. The tickets, loads and reloads left `Device` for `lane/disk_work.rs`, and `Rereading` left it for `Host`. `presence.rs` went to `replication/`. | A commit used to ask the detector's struct whether a record was durable. `health/` now sees only a copy of the disk's `Progress`, and can be replaced. |
| ca024c7f | What `MapAncestry` decided is `rules/map/src/ancestry.rs`. | It is a function of four facts, apart from the files and threads. |
| 485d84fd | `MapLink`'s held proposals, its hearing of a majority and its pleas for another leader are `rules/map/src/link/`. | They take the time as an argument. The simulator runs the first; it has one coordinator, so the other two have nothing to decide there. |

**How it was checked.** `search 1500` before cbccbd8f and after d2a906d8 gives the same 22,508,368 steps, 704,968 calls and 42,461 changes of the map. Speed was not measured.

**What lost.** A `Cache` around `Ram` and a `Sessions` around `Nodes` would have matched the folders' names, with dozens of methods that only pass a call on.
Getters on the old `Device` would have been quicker than splitting it, and would have left every write going through `health/`.

**What is left.** `Host`'s own fields are still public, and so are `Partner`'s, which mix evidence of health with the state of replication. The next design of the detector should split that.
