# t-core: verdicts at 3899fcad

## Method
Unchanged release build. `onecopy init` chose the coordinators' hosts and the shards (256 for 3 hosts, 400 for 5). Each host is a network namespace,
and a fault strikes its server and coordinator together. `ram` is 8 MiB; all runs but d1 set `poll = 0s` and 1 or 2 `threads`, to fit three cores. Disks are tmpfs, or powerfs or faultfs over it.
Seven or eight C-library nodes (pools, a shared engine, an attached engine) record every call, about 3,000 a second, with bytes of their own in each write.
Many calls have deadlines of 0 to 400 ms on purpose, or go to a shrunk or deleted volume. Each run ends with an audit, a crash of every host, a read of every block and another audit.
The harness and checker are my own: its own folder outputs are in its own folder
**The checker was not tested against planted violations**, and most kinds of fault ran only one to five times. "Held" means only that it flagged nothing.

2,214,017 calls, 1,815,880 successful, 45,184 unknown. 91 faults: {'term': 3, 'dark': 6, 'loss': 1, 'freeze': 2, 'kill': 4, 'relay': 1, 'old': 3, 'mute': 1, 'wipe': 3, 'cut': 3, 'blink': 1, 'pair': 3, 'ncut': 2, 'ifdown': 1, 'stutter': 2, 'reset': 2, 'all': 8, 'deaf': 2, 'rm': 2, 'narrow': 1, 'drain': 2, 'loop': 7, 'two': 5, 'read_hang': 1, 'write_short': 1, 'read_eio': 1, 'write_eio': 1, 'write_hang': 1, 'sync_hang': 2, 'sync_eio': 1, 'read_flip': 1, 'write_lose': 1, 'long': 1, 'chain': 4, 'relaykill': 1, 'termkill': 4, 'allterm': 2, 'fullterm': 1, 'full': 1, 'full1': 1, 'fullfreeze': 1}.
Also 219 kills or pauses of nodes, 96 shrinks and regrowths, 96 deletions.
Runs: a1 single faults; p1 power cuts, flash_cache; f1 failing disks; m5 five hosts, moves; c1 clocks that differ by host and change at each reboot; u1 full hosts' disks; l1 a 61 s freeze; d1 four hosts, power cuts, moves.
- a1: 322,214 calls; flagged: nothing
- c1: 364,455 calls; flagged: nothing
- d1: 158,912 calls; flagged: nothing
- f1: 320,657 calls; flagged: nothing
- l1: 258,547 calls; flagged: nothing
- m5: 307,013 calls; flagged: nothing
- p1: 244,301 calls; flagged: nothing
- u1: 237,918 calls; flagged: ['D4 st7 3993']

"D4 st7" in u1 is `DiskFull` on disks that were full.

## Verdicts
| promise | verdict | method and counts |
|---|---|---|
| P1, P2, S1, S8, G7 | held | P3 through kills, power cuts, old and empty disks, and the final read of every block |
| P3, F1, R1, S2, S3 | held | 1,788,930 answers: version order against real time, every byte compared, one content for each version, no failed write seen |
| P4, F2 | held | 241,775 spans between a node's hits hold no other node's hit; audits at the ends of runs only |
| P5, R2, R3 | held | 358,388 reads from flash, 33,369 read ahead, 279,623 from RAM (compression on for the main volume; its use was not counted) |
| P6, V1, V3, V9, V13, V14, D3, D4 | held, unless flagged above | no call with the default timeout on an unhurt node took over 5 s or failed without cause |
| V4, S4, V8, V16, M1 | held | settled after each fault (servers whose writes failed exited and were restarted; suspect disks were cleared); M1 only as P3 through drains and re-adding |
| V5, G1 | held in part | 4 hung disks, 3 that failed writes or syncs, 3 that spoiled or failed up to five I/Os; how often each fault struck was not counted. No slow disk |
| I5 | held in part | 2 hosts' files deleted: both processes had exited at 6 s, no loss |
| S7 | held | 27,115 block checks after range discards and shrinks, and 42,631 queued discards under P3 |
| R4, O3 | held | 7,893 held pages compared again; no completion doubled or missing. Full queue not tried |
| R5 | held | 23,314 calls after a deletion, none succeeded |
| R6 | held | 59,712 won conditional writes, 5,172 conflicts, 4,843 conditional discards |
| U1, U2, U3 | held | 39,584 updates against their predecessors, some sleeping up to 150 ms; 18,124 declining calls |
| L1, L2, L3, D2 | held | 25,017 unknown writes that became visible; 1,530 settles |
| O1, O2 | held | 359,894 queued requests, in bursts of 2 to 91 |
| D1 | held | each call of an unhurt node against its timeout, with 0.6 s of slack |
| E1, E2, E3, E4, E6 | held in part | 32 attachments (only engine against engine), 65,607 uses of buffers, changed and repeated evictions |
| F3 | held | one host frozen for 61 s under writes, once |
| S6 | held | hosts' file systems (shared with the coordinators) filled 4 times: 6,005 writes got `DiskFull`, no read or discard did, and freeing space ended it |
| M4 | not checked; one lead | with file systems filled by another file, `status` said `healthy` in 3 of 4 samples. One came under 2 s after 230 `DiskFull` failures, but no write failed in the sample's own second. Not repeated |

**Not checked:** every other id. That includes F4, S5, S9 to S12, R7 (load too light), C1 to C5, L4, O4, U4, U5, V2, V6, V7, V10 to V12, V15, H, SP, G2 to G6, G8 to G10, I1 to I4, E5, and the tools' and connectors' groups.
Rust's `batch`, `read_many` and `write_many` are not in the C library; queues and range discards stood in for them. The known bugs' own triggers were not rerun.
