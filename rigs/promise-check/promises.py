"""The promises that get a verdict."""

from typing import NamedTuple


class Promise(NamedTuple):
    text: str
    # The counts that its verdict rests on. If the first is zero, it was not exercised. "episodes" are those for it.
    evidence: list[str]


PROMISES = {
    "P1": Promise(
        "An acknowledged write is on both disks",
        ["acknowledged writes", "episodes", "reads in sweeps", "final sweeps after a kill of everything"],
    ),
    "P2": Promise("A survivor writes alone, and its partner catches up before it serves", ["episodes"]),
    "P3": Promise("Each block is linearizable", ["answers", "reads from own cache"]),
    "P4": Promise(
        "A block has one cached copy at most",
        ["spans in which one node had the copy", "audits", "copies audited", "answers of where"],
    ),
    "P5": Promise(
        "A dropped eviction costs only a read of flash",
        ["servers' declined", "servers' dropped_overload", "reads from flash"],
    ),
    "P6": Promise("A failover takes 5 s at most, and fails no call", ["episodes"]),
    "F1": Promise(
        "A late eviction brings nothing old back", ["evictions", "reads from storage RAM", "repeated notices"]
    ),
    "F2": Promise("A read that races an eviction leaves one copy", ["evictions", "audits"]),
    "F3": Promise("A returning primary serves nothing from its old RAM", ["episode away_for_a_minute", "episodes"]),
    "F4": Promise(
        "RAM that is warmed holds no old or second copy",
        ["blocks warmed with no node", "audits just after a restart", "episodes"],
    ),
    "S1": Promise("Any number of failed processes costs only time", ["episodes"]),
    "S2": Promise("A retried write applies once", ["acknowledged writes", "servers' failovers"]),
    "S3": Promise("A write that failed changed nothing", ["writes that failed for certain"]),
    "S4": Promise("An old or empty disk catches up by itself", ["episodes"]),
    "S5": Promise("A last disk that was set back serves nothing old", ["episodes"]),
    "S6": Promise("A full disk fails only writes", ["calls that failed as disk full, as their episode allows"]),
    "S7": Promise("Discarded and unwritten blocks are zeros", ["reads of zeros", "discards"]),
    "S8": Promise("The promises hold with flash in front of a disk", ["servers' disk_reads"]),
    "S9": Promise(
        "Nothing old is served when both disks go back, though a coordinator lags",
        ["episodes", "servers that knew themselves behind"],
    ),
    "S10": Promise(
        "A resync of what a server missed leaves nothing out",
        ["episodes", "servers' resync_copies", "servers' resync_listed"],
    ),
    "S11": Promise("Answers are right with 256 shards or more", ["episodes"]),
    "S13": Promise(
        "A power cut loses no acknowledged write, even if it hits every machine",
        ["power cuts", "unsynced writes at a power cut", "episodes"],
    ),
    "S14": Promise("Answers are right when notes go through gatherers", ["episodes"]),
    "R1": Promise("No answer is torn or misplaced", ["answers"]),
    "R2": Promise("What was read ahead is fresh", ["reads from read-ahead"]),
    "R3": Promise("What was compressed is whole and fresh", ["servers' expansions"]),
    "R4": Promise("A held page does not change", ["held pages"]),
    "R5": Promise("A deleted volume answers nothing", ["calls on a deleted volume"]),
    "R6": Promise("`write_if` wins only at its version", ["write_ifs", "conflicts"]),
    "R7": Promise(
        "A hot block that other lanes lend is fresh, and a fault holds it for 5 s at most",
        ["reads that other lanes lent", "episodes"],
    ),
    "C3": Promise("`audit` raises no false alarm", ["audits"]),
    "L1": Promise(
        "An unknown write lands on no later one",
        [
            "unknown writes next met by a write",
            "unknown writes that timed out",
            "unknown writes of killed nodes",
            "unknown writes that landed",
        ],
    ),
    "L2": Promise(
        "What the told or a new node then reads is final",
        ["unknown writes next met by a read of the told or a new node"],
    ),
    "L3": Promise(
        "So is any node's read after `settle`", ["unknown writes next met by a read after settle", "settles"]
    ),
    "L4": Promise("A failed node holds writers up for one lease", ["episodes"]),
    "O1": Promise("A node's writes of a block keep their order", ["writes started behind a write in flight"]),
    "O2": Promise(
        "Its reads keep their place among them",
        ["reads and writes started behind each other", "hits that passed their node's write"],
    ),
    "O3": Promise("A queued request completes once", ["queued requests"]),
    "O4": Promise("Closing waits for writes in flight", ["writes in flight at a close"]),
    "U1": Promise("No update is lost or doubled", ["updates", "updates that ran again"]),
    "U2": Promise("A declined update is a fresh read", ["declined updates"]),
    "U3": Promise("No update starves", ["episodes"]),
    "U4": Promise("A slow function writes nothing stale", ["updates with a slow function"]),
    "D1": Promise("A call ends by its deadline", ["calls with short deadlines"]),
    "D2": Promise("One that ran out unsent has no effect", ["writes that ran out unsent"]),
    "D3": Promise("A hit needs no time, and haste harms no other call", ["hits with no time left"]),
    "D4": Promise("With whole disks, no call fails early", ["calls"]),
    "V1": Promise("P6 holds if the leading coordinator fails or is out of reach too", ["episodes"]),
    "V2": Promise(
        "Without a majority calls wait, and go on within 5 s of its return", ["calls that V2 bars", "episodes"]
    ),
    "V3": Promise("SIGTERM hands a server's shards over", ["episodes"]),
    "V4": Promise("The cluster settles after each fault, and no process exits", ["episodes in all"]),
    "V5": Promise("A hung disk or lane fails over", ["episodes", "lanes on another's thread as an episode began"]),
    "V6": Promise("Load alone causes no failover", ["episodes"]),
    "V7": Promise("An absent server's shards are mirrored again", ["episodes"]),
    "V8": Promise("The map outlasts one coordinator's disk", ["episodes"]),
    "V9": Promise("P6 holds if a server's link is only bad", ["episodes"]),
    "V10": Promise(
        "The loss or restart of one coordinator interrupts no read",
        ["hits beside a failed coordinator", "reads beside a failed coordinator", "episodes"],
    ),
    "V11": Promise(
        "A pair that is cut off serves nobody, and is back within 5 s of the cut's end",
        ["calls that V11 bars", "episodes"],
    ),
    "V12": Promise(
        "One coordinator that is slow, frozen or dead holds no write up",
        ["writes beside a failed coordinator", "episodes"],
    ),
    "V13": Promise(
        "A node that is cut from a server is served within 5 s, and no shard moves", ["cuts with a relay", "episodes"]
    ),
    "V14": Promise("A relay's failure gives no wrong answer, and another takes over", ["relays struck", "episodes"]),
    "V15": Promise("Idle shards fail over, and lose their leases, as busy ones do", ["faults while idle", "episodes"]),
    "V16": Promise("Coordinators restart one at a time while the cluster serves, even beside a dead one", ["episodes"]),
    "V17": Promise(
        "After a cold start a missing disk's shards wait, and go on within 5 s of its return or `declare-lost`",
        ["calls that V17 bars", "episodes"],
    ),
    "V18": Promise("Full links to the coordinators cost only time", ["episodes"]),
    "V19": Promise(
        "Beside a dead coordinator, one that is killed goes on within 5 s, unless its disk is old",
        ["coordinators killed beside a dead one", "episodes"],
    ),
    "V20": Promise("A server that freezes or is cut off holds a call for 1.5 s at most", ["episodes"]),
    "V21": Promise("A pause of 150 ms costs no shard", ["short pauses", "episodes"]),
    "V22": Promise("A server that turns distant or lossy holds a call for 2.5 s at most", ["episodes"]),
    "H1": Promise(
        "Only the sick end of a link is put out, and nobody if all are equally slow",
        ["episodes", "times that all were slow"],
    ),
    "H2": Promise("A server that is out returns by itself", ["episodes"]),
    "H3": Promise("`status` names a sick server", ["episodes", "sick servers named"]),
    "H4": Promise("Work beyond the cluster's rate costs only time", ["episodes"]),
    "G1": Promise(
        "A damaged copy is repaired, and never served",
        ["episodes", "slots spoiled", "servers' repairs", "suspect disks cleared"],
    ),
    "G2": Promise("No move or resync loses the last good copy", ["episodes"]),
    "G11": Promise("A write with no mirror is not lost to a disk that spoils it", ["writes spoiled alone", "episodes"]),
    "G12": Promise(
        "Nor is one that is under way when the partner fails", ["writes spoiled as a partner failed", "episodes"]
    ),
    "G13": Promise("A lost block stays lost, in a salvaged copy too", ["reads of a lost block", "salvaged copies"]),
    "G14": Promise("What a restore replaces can be put back", ["restores undone"]),
    "G15": Promise(
        "An accepted loss costs only the writes that no other disk has, and those stay away",
        ["blocks given up", "episodes"],
    ),
    "M1": Promise("Servers come and go under load", ["episodes"]),
    "M2": Promise("A drained server can be erased", ["drained servers erased"]),
    "M3": Promise("`ok-to-stop` can be trusted", ["episodes"]),
    "M4": Promise("So can `healthy`, and no sound disk is called suspect", ["episodes"]),
    "M5": Promise(
        "`declare-lost` frees an awaited server's shards with no loss, and refuses a server that runs",
        ["awaited servers declared lost"],
    ),
    "M6": Promise("Coordinators come and go under load", ["episodes"]),
    "M9": Promise("A change of their set holds calls for 2 s at most", ["episodes"]),
    "M10": Promise("`status` is not healthy while calls time out", ["statuses after a timeout", "episodes"]),
    "B1": Promise("A backup of a volume in use is of one moment", ["full backups", "blocks of imports"]),
    "B2": Promise("A fuzzy export's blocks are whole and fresh", ["exported blocks", "exports that a fault met"]),
    "B3": Promise("An import that is interrupted can be run again", ["full backups", "increments"]),
    "B5": Promise("A chain that lacks a part is refused", ["chains with a gap"]),
    "B7": Promise(
        "A backup and its increments give the last one's moment, also across resizes and rollbacks", ["increments"]
    ),
    "SN1": Promise("A snapshot has every write acknowledged before its command", ["snapshots", "blocks of snapshots"]),
    "SN2": Promise("It has no write without those acknowledged before that one began", ["snapshots"]),
    "SN3": Promise("Its blocks are whole, and never change", ["snapshots read again", "snapshots that failed"]),
    "SN4": Promise("After an accepted loss no earlier snapshot or backup is built on", ["commands that a loss bars"]),
    "CL1": Promise(
        "A clone begins as its parent is, at version 1, and neither volume shows the other's writes",
        ["clones", "clones of clones", "reads of inherited blocks", "calls on clones and their kin"],
    ),
    "CL2": Promise(
        "A flatten changes no block, version or snapshot, and the parent can then go",
        ["clones flattened", "parents deleted after a flatten"],
    ),
    "CL3": Promise("A parent cannot be deleted", ["clones"]),
    "CL4": Promise("A clone that is deleted under writers harms no other volume", ["clones deleted under writers"]),
    "CL5": Promise(
        "A volume stays in use while it is cloned, flattened, backed up or replicated",
        ["calls on clones and their kin"],
    ),
    "RB1": Promise(
        "A rollback gives a volume the snapshot's size and blocks, in every cache too",
        ["rollbacks", "shrinks in a family"],
    ),
    "RB2": Promise(
        "One that is killed leaves the volume closed until another ends", ["rollbacks that were left closed"]
    ),
    "SS1": Promise(
        "A promoted replica is a whole moment, no older than its last whole round",
        ["promotions", "whole rounds", "kills of the second site"],
    ),
    "SS2": Promise("Nobody reads a replica before its promotion", ["whole rounds"]),
    "SS3": Promise("The first site never overwrites a promoted volume", ["ways back"]),
    "SS4": Promise("The way back loses nothing, and a snapshot keeps the writes that diverged", ["ways back"]),
    "X8": Promise(
        "A watcher and an operator may do what their roles allow, and no more",
        ["commands that a role may not run", "commands that a role may run"],
    ),
    "X9": Promise("The access log has commands, openings and refusals", ["lines looked for in the access log"]),
    "X10": Promise(
        "The authority changes while the cluster serves, and the old one's credentials end", ["changes of authority"]
    ),
    "E1": Promise("An attachment shuts everyone else out", ["attachments", "calls refused as attached"]),
    "E2": Promise("An attached engine's buffers are fresh", ["uses of an attached engine's buffer"]),
    "E3": Promise("So are those that a shared engine holds", ["uses of a shared engine's buffer"]),
    "E4": Promise("Changed bytes and repeated notices do no harm", ["evictions of changed bytes", "repeated notices"]),
    "E5": Promise("An attachment outlasts its engine's crash", ["calls refused as attached"]),
    "E6": Promise("The library never ends its host", ["calls"]),
    "N1": Promise("Every gateway reads an answered write, also a long one", ["long NBD requests"]),
    "N3": Promise("What the next gateway reads after a kill is final", ["long writes of killed gateways"]),
}
