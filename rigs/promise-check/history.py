"""Checks what node.c recorded against the promises. Shares nothing with the product's own checker.

Every write has a value of its own, and every answer has a version. So the versions give the one order in which a
block's writes can have happened, and it remains to see that this order fits the times of the calls."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate, pairwise

from record import (
    ABANDONED,
    AHEAD,
    ATTACH,
    BUFFER,
    CHANGED,
    CLAIM,
    CLOSE,
    COLD,
    COLD_BLOCKS,
    CONFLICT,
    CONNECT,
    DECLINE,
    DETACH,
    DISCARD,
    ELASTIC,
    EVICT,
    FLASH,
    HOLD,
    HOT_BLOCKS,
    KINDS,
    LOCAL,
    MAIN,
    MISCOUNT,
    NEVER,
    OK,
    OPERATOR,
    OUTCOME_UNKNOWN,
    OWNED,
    PATIENT,
    PENDING,
    POOL,
    QUEUE,
    RAM,
    READ,
    REFUSED,
    REPEATED,
    SCAN,
    SECOND,
    SETTLE,
    SHOWN_TORN,
    SLOW,
    SOURCES,
    STALL,
    STATUSES,
    SWEEP,
    TEMP,
    TORN,
    UNAVAILABLE,
    UPDATE,
    UPDATED,
    WRITE,
    WRITE_IF,
    Call,
    Episode,
    Failure,
    Outage,
)

Sightings = dict[int, tuple[int, Call]]  # for each version, a time and the call that shows it
STEP = 2**16  # versions are spread by this, to leave room for writes that only an update has seen
LATE = SECOND // 2  # how far past its deadline a call may end
LEASE = 5 * SECOND // 4
UNINTERRUPTED = SECOND // 2  # how long a call may take beside a failed coordinator: half of the shortest election


class Latest:
    """Of pairs (time, other): the largest `other` among those before a given time."""

    def __init__(self, pairs: Iterable[tuple[int, int]]) -> None:
        ordered = sorted(pairs)
        self.times = [time for time, _ in ordered]
        self.largest = [-1, *accumulate((other for _, other in ordered), max)]

    def before(self, time: int) -> int:
        return self.largest[bisect_left(self.times, time)]


def also(read: Call) -> list[str]:
    """The further promises that a wrong answer to this call breaks."""
    if read.via == BUFFER:
        return ["E2" if read.volume == OWNED else "E3"]
    if read.kind in (DECLINE, UPDATE):
        return ["U2" if read.kind == DECLINE else "U1"]
    return {AHEAD: ["R2"], RAM: ["F1", "R3"]}.get(
        read.source, ["P1"] if read.via == SWEEP or read.source == FLASH else []
    )


class Judge:
    """`deaths` has the moment at which each killed process was gone, and `deleted` that at which each volume was."""

    def __init__(
        self, calls: list[Call], deaths: dict[int, int], episodes: list[Episode], deleted: dict[int, int]
    ) -> None:
        self.calls, self.deaths, self.episodes, self.deleted = sorted(calls), deaths, episodes, deleted
        self.failures: list[Failure] = []
        self.counts: Counter[str] = Counter()
        self.longest: dict[str, float] = {}
        self.blocks: dict[tuple[int, int], list[Call]] = defaultdict(list)
        self.others: dict[int, list[Call]] = defaultdict(list)
        for c in self.calls:
            (self.blocks[c.volume, c.block] if c.kind <= CLAIM else self.others[c.kind]).append(c)
        self.connected = {c.client: c.start for c in self.others[CONNECT] + self.others[ATTACH] if c.status == OK}
        self.closed = {c.client: c for c in self.others[CLOSE] if c.status == OK}
        settles = defaultdict(list)
        for c in self.others[SETTLE]:
            if c.status == OK:
                settles[c.client, c.volume].append((c.end, c.start))
        self.settled = {key: Latest(pairs) for key, pairs in settles.items()}
        self.stalls: dict[int, list[Call]] = defaultdict(list)
        for c in self.others[STALL]:
            self.stalls[c.client >> 8].append(c)
        self.faults = Latest((e.start, e.end) for e in episodes if e.name != "calm")

    def fail(self, promises: list[str], at: Call, text: str) -> None:
        if "P3" in promises or "R1" in promises:
            episode = max((e for e in self.episodes if e.start <= max(at.start, at.end)), default=None)
            promises = [*promises, *(episode.data if episode else ())]
        self.failures.append(Failure(list(dict.fromkeys(promises)), at.start, text))

    def note_longest(self, key: str, time: int) -> None:
        self.longest[key] = max(self.longest.get(key, 0), time / SECOND)

    def moment(self, c: Call) -> int:
        """When a write's caller had its answer, was told that there is none, or was dead."""
        return (
            c.end
            if c.status != PENDING
            else self.closed[c.client].end
            if c.client in self.closed
            else self.deaths.get(c.client >> 8, NEVER)
        )

    def stalled(self, c: Call, end: int) -> int:
        """For how much of a call its process did not run."""
        return sum(max(0, min(s.end, end) - max(s.start, c.start)) for s in self.stalls[c.client >> 8])

    def everything(self) -> "Judge":
        for calls in self.blocks.values():
            if placed := self.place(calls):
                self.linearizable(calls, *placed)
                self.order(calls, placed[0])
            self.one_copy(calls)
        self.deadlines()
        self.waits()
        for episode in self.episodes:
            if episode.outage:
                self.no_service(episode.outage)
            if "V10" in episode.data:
                self.steady_reads(episode)
            if "V12" in episode.data and episode.timing:
                self.steady_writes(episode)
        self.attachments()
        self.small_checks()
        return self

    # ---- One block

    def place(self, calls: list[Call]) -> tuple[dict[Call, int], dict[int, int]] | None:
        """Gives the version of each call that is known to have taken effect, and the value of each version."""
        writes = {c.value: c for c in calls if WRITE <= c.kind <= UPDATE}
        at: dict[Call, int] = {}
        content: dict[int, int] = {}
        version_of: dict[int, int] = {}

        def saw(c: Call, value: int, version: int) -> bool:
            write = writes.get(value)
            if value and (not write or c.status != PENDING and c.end < write.start and c.status == OK):
                earlier_run = value != TORN and value & UPDATED
                self.fail(
                    ["U1" if earlier_run else "R1", "P3", *also(c), *["E4"] * (value == TORN and c.source == RAM)],
                    c,
                    f"{'a run of an update that did not count' if earlier_run else 'bytes that no write gave this block'}: {c}",
                )
            elif write and write.status not in (OK, OUTCOME_UNKNOWN, PENDING):
                self.fail(
                    ["S3", "P3", *["D2"] * (write.timeout < PATIENT)],
                    c,
                    f"a failed write took effect: {write}, seen by {c}",
                )
            elif content.setdefault(version, value) != value:
                self.fail(
                    ["S2", "P3", *also(c)], c, f"one version has two contents: {c}, and value {content[version]:x}"
                )
            elif value and version_of.setdefault(value, version) != version:
                self.fail(
                    ["S2", "P3", *also(c)],
                    c,
                    f"one write has two versions: {c}, and {version_of[value] // STEP}, written by {write}",
                )
            else:
                if write:
                    at[write] = version
                return True
            return False

        for c in calls:
            if c.status == OK and c.kind != CLAIM and (c.kind != DISCARD or c.via == QUEUE):
                if not saw(c, c.value, c.version * STEP):
                    return None
                at[c] = c.version * STEP
        chain = [c for c in at if c.kind == UPDATE]
        for c in chain:  # what an update was shown has committed too, directly before it
            if c.expected and c.expected not in version_of:
                if not saw(c, c.expected, at[c] - 1):
                    return None
                chain += [writes[c.expected]] * (writes[c.expected].kind == UPDATE)
        return at, content

    def linearizable(self, calls: list[Call], at: dict[Call, int], content: dict[int, int]) -> None:
        there: Sightings = {}  # a version had committed by this time, as this call shows
        still: Sightings = {}  # and was current, or yet to come, at this one

        def note(version: int, start: int, end: int, c: Call) -> None:
            if version not in there or end < there[version][0]:
                there[version] = end, c
            if version not in still or start > still[version][0]:
                still[version] = start, c

        for c, version in at.items():
            note(version, c.start, c.end if c.status == OK else NEVER, c)
        for c in calls:
            if c.kind == CLAIM and c.status == OK and c.version * STEP in content:
                note(c.version * STEP, c.start, c.end, c)
        order = sorted(content)
        before = dict(zip(order[1:], order))
        may_shrink = calls[0].volume == ELASTIC or any(c.kind == DISCARD and c.via == OPERATOR for c in calls)
        for c in sorted((c for c in at if c.kind in (WRITE_IF, UPDATE)), key=at.__getitem__, reverse=True):
            version = at[c]
            previous = before.get(version, 0)
            if c.kind == UPDATE and not c.expected and content.get(previous):  # a discard that nobody else saw
                content[previous := version - 1] = 0
            elif (
                content.get(previous, 0) != c.expected
                or c.kind == WRITE_IF
                and previous != c.expected_version * STEP
                and not may_shrink
            ):
                self.fail(
                    ["U1" if c.kind == UPDATE else "R6", "P3"],
                    c,
                    f"{c} does not directly follow what it read, but {there.get(previous, '  ')[1]}",
                )
                return
            content.setdefault(previous, 0)
            note(previous, c.start, there[version][0], c)
        order = sorted(content)
        older = None
        for version in order:
            if older is not None and there[version][0] < still[older][0]:
                late = still[older][1]
                self.fail(
                    ["P3", *also(late), *["S7"] * (not content[version])],
                    late,
                    f"stale read or lost write: {late} began after {there[version][1]}",
                )
                return
            older = version if older is None or still[version][0] > still[older][0] else older

        self.discards_and_closes(calls, at, content, there, still)
        self.conflicts(calls, still)
        self.late_writes(calls, at, there)
        self.count_unknown_writes(calls)

    def discards_and_closes(
        self, calls: list[Call], at: dict[Call, int], content: dict[int, int], there: Sightings, still: Sightings
    ) -> None:
        """A discard through a blocking call has no version. It must leave no value standing, and explains zeros."""
        order = sorted(content)
        discards = [c for c in calls if c.kind == DISCARD and c.status in (OK, OUTCOME_UNKNOWN, PENDING)]
        unknown = [c for c in at if c.status != OK]
        held = Latest((there[v][0], still[v][0]) for v in order if content[v])
        held_unknown = Latest((self.moment(c), still[at[c]][0]) for c in unknown)
        for c in discards:
            if c.status == OK and c.end < (time := held.before(c.start)):
                self.fail(
                    ["P3", "S7"], c, f"old bytes came back after {c}: {next(s for t, s in still.values() if t == time)}"
                )
            elif c.status == OK and c.end < (time := held_unknown.before(c.start)):
                self.fail(["L1"], c, f"a late write landed on {c}: {next(s for t, s in still.values() if t == time)}")
        for c in (
            calls
        ):  # nor may a write that was in flight when its node was closed, unless that took 5 s or it may have failed
            if (
                c.status == PENDING
                and c.kind == WRITE
                and (close := self.closed.get(c.client))
                and close.end - close.start < 4.9 * SECOND
                and not any(e.errors and e.start < close.end and c.start < e.end for e in self.episodes)
            ):
                self.counts["writes in flight at a close"] += 1
                if close.end < (time := held.before(c.start)):
                    self.fail(
                        ["O4"],
                        c,
                        f"{c} was not made by the end of {close}: {next(s for t, s in still.values() if t == time)}",
                    )
        could = Latest((c.start, c.end if c.status == OK else NEVER) for c in discards)
        may = Latest((c.start, self.moment(c)) for c in discards)
        last_seen: tuple[int, Call | None] = -1, None
        last_written = last_seen
        writes = {version: c for c, version in at.items() if WRITE <= c.kind <= UPDATE}
        for version in order:
            if content[version]:
                last_seen = max(last_seen, still[version], key=lambda pair: pair[0])
                last_written = max(last_written, (writes[version].start, writes[version]), key=lambda pair: pair[0])
            elif could.before(there[version][0] + 1) < last_seen[0]:
                self.fail(
                    ["P3", "P1"],
                    there[version][1],
                    f"zeros that no discard explains: {there[version][1]}, after {last_seen[1]}",
                )
            elif may.before(there[version][0] + 1) < last_written[0]:
                self.fail(["L1"], there[version][1], f"a late discard landed on {last_written[1]}: {there[version][1]}")

    def conflicts(self, calls: list[Call], still: Sightings) -> None:
        for c in calls:
            if (
                c.status == CONFLICT
                and c.kind == WRITE_IF
                and c.expected
                and c.end < still.get(c.expected_version * STEP, (0,))[0]
            ):
                self.fail(
                    ["R6"], c, f"{c}, though that version was still current for {still[c.expected_version * STEP][1]}"
                )

    def late_writes(self, calls: list[Call], at: dict[Call, int], there: Sightings) -> None:
        """Whatever began after the moment, and came before the write, shows that it was late."""
        starts = [c.start for c in calls]
        for write in (c for c in at if c.status != OK):
            moment, version = self.moment(write), at[write]
            self.counts["unknown writes that landed"] += 1
            for c in calls[bisect_right(starts, moment) : bisect_right(starts, there[version][0])]:
                if at.get(c, version) >= version:
                    continue
                self.counts["unknown writes seen to land after their moment"] += 1
                if c.kind >= WRITE:
                    promise = "L1"
                elif c.client == write.client or self.connected.get(c.client, 0) > moment:
                    promise = "L2"
                elif (c.client, c.volume) in self.settled and self.settled[c.client, c.volume].before(c.start) > moment:
                    promise = "L3"
                else:
                    continue
                self.fail(
                    [promise],
                    c,
                    f"{write} was over at {moment / SECOND:.6f}, but landed after {c}, as {there[version][1]} shows",
                )
                break

    def count_unknown_writes(self, calls: list[Call]) -> None:
        starts = [c.start for c in calls]
        for write in calls:
            if (
                write.kind >= WRITE
                and write.status in (OUTCOME_UNKNOWN, PENDING)
                and (moment := self.moment(write)) < NEVER
            ):
                self.counts[
                    "unknown writes that timed out"
                    if write.status != PENDING
                    else "abandoned writes"
                    if write.flags & ABANDONED
                    else "unknown writes of killed nodes"
                ] += 1
                n = bisect_right(starts, moment)
                following = (c for c in calls[n : n + 20] if c.status == OK)
                if (c := next(following, None)) and c.start < moment + SECOND:
                    settled = self.settled.get((c.client, c.volume))
                    self.counts[
                        "unknown writes next met by "
                        + (
                            "a write"
                            if c.kind >= WRITE
                            else "a read of the told or a new node"
                            if c.client == write.client or self.connected.get(c.client, 0) > moment
                            else "a read after settle"
                            if settled and settled.before(c.start) > moment
                            else "another read"
                        )
                    ] += 1

    def order(self, calls: list[Call], at: dict[Call, int]) -> None:
        """A node's calls take effect in the order started. That order is known where the first went through a queue."""
        waiting: dict[int, list[Call]] = defaultdict(list)
        for c in calls:
            if c not in at:
                continue
            if earlier := waiting.get(c.client):
                earlier[:] = [
                    e for e in earlier if e.end > c.start or e.status == PENDING and e.start > c.start - SECOND
                ]
                first = max((e for e in earlier if e.sent < c.start), key=at.__getitem__, default=None)
                if first and c.source == LOCAL and first.kind >= WRITE:
                    self.counts["hits that passed their node's write"] += at[c] < at[first]
                elif first:
                    both_write = first.kind >= WRITE and c.kind >= WRITE
                    self.counts[
                        "writes started behind a write in flight"
                        if both_write
                        else "reads and writes started behind each other"
                    ] += 1
                    if at[c] < at[first] and c.source != LOCAL or at[c] == at[first] and WRITE <= c.kind <= UPDATE:
                        self.fail(
                            ["O1" if both_write else "O2"],
                            c,
                            f"{c} passed {first}" + f", at version {at[first] // STEP}" * (first.status != OK),
                        )
            if c.sent and c.source != LOCAL:
                waiting[c.client].append(c)

    def one_copy(self, calls: list[Call]) -> None:
        """A node that hits twice, with no call between that could fetch the block, had the copy all along. So meanwhile
        no other cache may answer. Around a fault it may have hidden the frame and reclaimed it, so then it takes two
        such nodes."""
        hits: dict[int, list[Call]] = defaultdict(list)
        fetches: dict[int, list[tuple[int, int]]] = defaultdict(list)
        cached = []
        for c in calls:
            if c.status == OK and c.source in (LOCAL, RAM):
                cached.append(c)
            if c.status == OK and c.source == LOCAL:
                hits[c.client].append(c)
            else:
                over = (
                    c.end
                    if c.status in (OK, CONFLICT)
                    else max(c.start, c.end) + 3 * SECOND
                    if c.end
                    else c.start + 33 * SECOND
                )
                fetches[c.client].append((c.start, over))
        if calls[0].volume == OWNED:  # an attached engine may keep a buffer without a grant
            return
        starts, spans = [c.start for c in cached], []
        for client, own in hits.items():
            fetched = Latest(fetches[client])
            for a, b in pairwise(own):
                if a.end < b.start and fetched.before(b.end) < a.start:
                    self.counts["spans in which one node had the copy"] += 1
                    for c in cached[bisect_right(starts, a.end) : bisect_left(starts, b.start)]:
                        if c.client != client and c.end < b.start:
                            spans.append((a, b))
                            if self.faults.before(b.start) < a.end:
                                self.fail(["P4", "F2"], c, f"two copies: {c}, between {a} and {b}")
                            else:
                                self.counts["frames hidden and reclaimed around another copy"] += 1
                            break
        for a, b in spans:
            for c, d in spans:
                if a.client != c.client and a.end < c.start and c.end < b.start and b.end < d.start:
                    self.fail(["P4", "F2"], c, f"two copies answered in turn: {a}, {c}, {b}, {d}")

    # ---- All calls

    def deadlines(self) -> None:
        for c in self.calls:
            if c.kind > CLAIM and c.kind != SETTLE or c.flags & (ABANDONED | SLOW) or c.via == OPERATOR:
                continue
            end = c.end or self.deaths.get(c.client >> 8, 0)
            if (over := end - c.start - 1000 * c.timeout) > SECOND // 20:
                late = over - self.stalled(c, end)
                self.note_longest("past a deadline", late)
                if late > LATE:
                    self.fail(
                        ["D1", *["O3"] * (c.via == QUEUE and not c.end)],
                        c,
                        f"{late / SECOND:.2f} s past its deadline: {c}",
                    )
            early = (
                5 * SECOND if c.kind >= WRITE and c.status == UNAVAILABLE else SECOND // 100
            )  # a write that has waited long stays unsent
            if (
                c.volume <= COLD
                and c.status not in (OK, CONFLICT, PENDING)
                and (over < -early or c.status not in (UNAVAILABLE, OUTCOME_UNKNOWN, REFUSED))
            ):
                during = [e for e in self.episodes if e.start < end and c.start < e.end]
                if any(e.errors and c.status in (*e.errors, OUTCOME_UNKNOWN) for e in during):
                    self.counts[f"calls that failed as {STATUSES[c.status]}, as their episode allows"] += 1
                else:
                    self.fail(["D4"], c, f"it failed with time left: {c}")
            if c.status == OUTCOME_UNKNOWN and c.kind in (READ, SCAN, CLAIM, SETTLE):
                self.fail(["D2"], c, f"no write, but its outcome is unknown: {c}")

    def waits(self) -> None:
        """Calls with the default timeout, on the volumes that never change, by nodes that no fault hit.
        A wait in an outage counts from its end."""
        worst: dict[Episode, tuple[bool, int, Call]] = {}
        for c in self.calls:
            if c.timeout < PATIENT or c.volume > COLD or c.kind > CLAIM or c.via >= SWEEP or c.flags & ABANDONED:
                continue
            end, failed = c.end or self.deaths.get(c.client >> 8, 0), c.status not in (OK, CONFLICT, PENDING)
            if end - c.start > SECOND // 10 or failed:
                during = [e for e in self.episodes if e.start < end and c.start < e.end]
                if during and all(e.timing and c.client >> 8 not in e.excused for e in during):
                    outages = [e.outage for e in during if e.outage and e.outage.start < end]
                    since = max([c.start, *(max(it.end, it.command_end) for it in outages)])
                    entry = failed, end - since - self.stalled(c._replace(start=since), end), c
                    episode = max(during, key=lambda e: (e.limit, min(e.end, end) - max(e.start, c.start)))
                    worst[episode] = max(worst.get(episode, entry), entry)
        for episode, (failed, wait, c) in worst.items():
            self.note_longest(f"wait in {episode.name}", wait)
            if failed or wait > episode.limit * SECOND:
                self.fail(
                    [episode.timing],
                    c._replace(start=max(c.start, episode.start)),
                    f"{episode.name}: {'an error after' if failed else 'a wait of'} {wait / SECOND:.1f} s: {c}",
                )

    def needs_commit(self, c: Call) -> bool:
        """A conflict changes nothing, and nor does a discard of a block that nobody has tried to write."""
        if c.kind == DISCARD:
            return any(WRITE <= w.kind <= UPDATE and w.start < c.start for w in self.blocks[c.volume, c.block])
        return WRITE <= c.kind <= UPDATE and c.status != CONFLICT

    def no_service(self, outage: Outage) -> None:
        """No write that began in an outage is acknowledged in it, and nothing is answered once a lease has passed."""
        promise = outage.promise or ("V11" if outage.processes or outage.blocks else "V2")
        lapse = outage.start + LEASE
        for c in self.calls[: bisect_left(self.calls, (outage.end,))]:
            if 0 < c.end < outage.start or c.kind > CLAIM or c.via == OPERATOR or not outage.covers(c):
                continue
            barred = c.start > (outage.start if self.needs_commit(c) else lapse)
            self.counts[f"calls that {promise} bars"] += barred
            if c.status not in (OK, CONFLICT) or c.end >= outage.end:
                continue
            self.note_longest("answer into an outage", c.end - outage.start)
            if barred or c.end - self.stalled(c, c.end) > lapse + LATE:
                self.fail(
                    [promise],
                    c._replace(start=c.end),
                    f"answered {(c.end - outage.start) / SECOND:.3f} s into an outage: {c}",
                )

    def steady_reads(self, episode: Episode) -> None:
        """Of blocks that nobody writes, no read waits, and none that the reader has cached stops being a hit."""
        cached = set()
        for c in self.calls[bisect_left(self.calls, (episode.start,)) : bisect_left(self.calls, (episode.end,))]:
            if c.volume != COLD or c.kind > SCAN or c.via == SWEEP or not episode.timing:
                continue
            end = min(c.end or NEVER, episode.end)  # the rest of its wait is the next episode's
            if c.timeout == PATIENT:
                wait = end - c.start - self.stalled(c, end)
                self.counts["reads beside a failed coordinator"] += 1
                self.note_longest("read beside a failed coordinator", wait)
                if wait > UNINTERRUPTED or c.status != OK and c.end == end:
                    self.fail(["V10"], c, f"a read was held up for {wait / SECOND:.2f} s: {c}")
            elif c.block >= COLD_BLOCKS and c.status == OK:
                self.counts["hits beside a failed coordinator"] += 1
                cached.add(c.block)
            elif c.block in cached:
                cached.remove(c.block)
                self.fail(["V10"], c, f"a cached block stopped being a hit: {c}")

    def steady_writes(self, episode: Episode) -> None:
        """No write waits, but for those of a hot block, which take turns."""
        for c in self.calls[bisect_left(self.calls, (episode.start,)) : bisect_left(self.calls, (episode.end,))]:
            if c.volume != MAIN or c.kind != WRITE or c.via != POOL or c.timeout < PATIENT or c.block in HOT_BLOCKS:
                continue
            end = min(c.end or NEVER, episode.end)
            wait = end - c.start - self.stalled(c, end)
            self.counts["writes beside a failed coordinator"] += 1
            self.note_longest("write beside a failed coordinator", wait)
            if wait > UNINTERRUPTED:
                self.fail(["V12"], c, f"a write was held up for {wait / SECOND:.2f} s: {c}")

    def attachments(self) -> None:
        good = [c for c in self.calls if c.volume == OWNED and c.status == OK and c.kind <= CLAIM and c.via != OPERATOR]
        attaches = [c for c in self.others[ATTACH] if c.status == OK]
        last = {c.client: c.start for c in good}
        engines = {c.client for c in attaches}
        for attach in attaches:
            detached = min(
                (
                    c.start
                    for c in self.others[DETACH]
                    if c.client == attach.client
                    or c.via == OPERATOR
                    and attach.start < (c.end if c.status == OK else c.end + 5 * SECOND)
                ),
                default=NEVER,
            )
            superseded = min(
                (c.start for c in self.others[ATTACH] if c.client != attach.client and (c.end or NEVER) > attach.start),
                default=NEVER,
            )
            for c in good[bisect_right(good, (attach.end,)) :]:
                if c.client == attach.client:
                    continue
                if c.end < last.get(attach.client, 0):
                    self.fail(["E1"], c, f"{c} succeeded during the attachment {attach}")
                elif c.client not in engines and c.end < min(detached, superseded):
                    self.fail(["E5"], c, f"{c} succeeded though nothing had detached {attach}")
                elif (
                    c.client in engines
                    and self.connected[c.client] < attach.start
                    and any(a.client == c.client and a.end < attach.start for a in attaches)
                ):
                    self.fail(["E1"], c, f"{c} succeeded after a later engine's {attach}")
                else:
                    continue
                break

    def small_checks(self) -> None:
        for c in self.others[HOLD]:
            if c.value != c.expected:
                self.fail(["R4"], c, f"a page changed while it was held: {c}")
        for c in self.others[MISCOUNT]:
            self.fail(["O3"], c, f"a queue refused a request, or completed one twice: {c}")
        for c in self.others[EVICT]:
            if c.flags & REPEATED and c.value:
                self.fail(["E4"], c, f"a grant was still current after its notice: {c}")
        for c in self.calls:
            if c.flags & SHOWN_TORN:
                self.fail(["R1", "U1"], c, f"a function was shown bytes that no write gave this block: {c}")
            if c.volume >= TEMP and c.kind <= CLAIM and c.start > self.deleted.get(c.volume, NEVER):
                self.counts["calls on a deleted volume"] += 1
                if c.status == OK:
                    self.fail(
                        ["R5"],
                        c,
                        f"{c} began {(c.start - self.deleted[c.volume]) / SECOND:.3f} s after its volume's deletion",
                    )

    def tally(self) -> Counter[str]:
        """What the record had in it, so that a verdict can say what it rests on."""
        counts = self.counts.copy()
        shapes = Counter(
            (
                c.kind,
                c.via,
                c.status,
                c.source,
                c.flags,
                c.timeout == 0,
                c.timeout < PATIENT,
                c.runs > 1,
                not c.value,
                c.volume == OWNED,
            )
            for c in self.calls
        )
        for (kind, via, status, source, flags, no_time, hasty, again, zeros, owned), n in shapes.items():
            good = status == OK
            for name, applies in {
                "calls": kind != STALL and via != OPERATOR,
                f"{KINDS[kind]}s": good and kind != STALL and via != OPERATOR,
                "answers": good and kind <= DECLINE,
                "acknowledged writes": good and WRITE <= kind <= DISCARD and via != OPERATOR,
                f"reads from {SOURCES[source]}": good and source and via != BUFFER,
                "reads of zeros": good and kind <= DECLINE and zeros,
                "reads in sweeps": good and via == SWEEP and kind == SCAN,
                "queued requests": via in (QUEUE, SWEEP) and status != PENDING,
                "conflicts": status == CONFLICT,
                "calls with short deadlines": hasty,
                "hits with no time left": good and no_time,
                "writes that failed for certain": WRITE <= kind <= UPDATE
                and status not in (OK, OUTCOME_UNKNOWN, PENDING),
                "writes that ran out unsent": WRITE <= kind <= UPDATE and status == UNAVAILABLE,
                "updates that ran again": again,
                "updates with a slow function": flags & SLOW,
                f"uses of {'an attached' if owned else 'a shared'} engine's buffer": via == BUFFER,
                "evictions of changed bytes": flags & CHANGED,
                "repeated notices": flags & REPEATED,
                "calls refused as attached": status == 9,
            }.items():
                if applies:
                    counts[name] += n
        return counts
