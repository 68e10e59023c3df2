"""Shows that each check of history.py can fail, and passes a good record. Usage: controls.py [FOLDER]

It judges small records, each once as it should be and once with one fault, and then random records of a correct
register. Given the folder of a round that passed (KEEP_ALL=1), it also plants stale reads in that real record."""

import pickle
import random
import sys
from pathlib import Path

import history
import lives
import record
import snapshots
from record import (
    ATTACH,
    BUFFER,
    CONFLICT,
    CONNECT,
    DECLINE,
    DETACH,
    DISCARD,
    EVICT,
    HOLD,
    LOCAL,
    MISCOUNT,
    OK,
    OUTCOME_UNKNOWN,
    OWNED,
    PENDING,
    QUEUE,
    RAM,
    READ,
    SETTLE,
    TEMP,
    TORN,
    UNAVAILABLE,
    UPDATE,
    UPDATED,
    WRITE,
    WRITE_IF,
    Beginning,
    Call,
    Episode,
    Outage,
    Snapshot,
)

MS = 10**6
A, B, C = 256, 512, 768  # three nodes


def call(
    kind: int, start: float, end: float, value: int = 0, version: int | None = None, client: int = A, **more: int
) -> Call:
    """Times are in milliseconds, and a value is its own version unless one is given."""
    sent = int(start * MS) + 1 if more.get("via") == QUEUE else 0
    return Call(
        int(start * MS),
        sent,
        int(end * MS),
        value,
        value if version is None else version,
        client=client,
        kind=kind,
        **more,
    )


def judged(
    calls: list[Call], episodes: list[Episode] = [], deaths: dict[int, int] = {}, deleted: dict[int, int] = {}
) -> set[str]:
    return {
        promise
        for failure in history.Judge(calls, deaths, episodes, deleted).everything().failures
        for promise in failure.promises
    }


def cases() -> list[tuple[str, list[Call], list[Call], list[Call], dict]]:
    """The promise, calls that both records share, the good record's further calls, the bad one's, and the other
    facts."""
    two = [call(WRITE, 1, 2, 1), call(WRITE, 3, 4, 2)]
    lost = [call(WRITE, 1, 2, 1), call(WRITE, 3, 4, 9, status=OUTCOME_UNKNOWN, timeout=1000)]
    killed = [call(WRITE, 1, 2, 1), call(WRITE, 3, 0, 9, status=PENDING)]
    landed, cached = (
        call(READ, 20, 21, 9, client=C),
        [call(WRITE, 1, 2, 1), call(READ, 3, 4, 1, source=LOCAL), call(READ, 9, 10, 1, source=LOCAL)],
    )
    attached = [
        call(ATTACH, 1, 2, volume=OWNED),
        call(WRITE, 3, 4, 1, volume=OWNED),
        call(READ, 9, 10, 1, volume=OWNED),
    ]

    def stale(promise: str, **more: int) -> tuple:
        kind, shared = more.pop("kind", READ), [c._replace(volume=more.get("volume", 0)) for c in two]
        return promise, shared, [call(kind, 5, 6, 2, **more)], [call(kind, 5, 6, 1, **more)], {}

    def during(promise: str, data: bool) -> tuple:
        facts = {"episodes": [Episode(4 * MS, 10**11, "fault", "", (promise,) * data, promise * (not data), 5, ())]}
        return promise, two, [call(READ, 5, 4000, 2)], [call(READ, 5, 6, 1) if data else call(READ, 5, 5100, 2)], facts

    return [
        stale("P3", source=LOCAL),
        stale("P1", via=record.SWEEP),
        stale("F1", source=RAM),
        stale("R3", source=RAM),
        stale("R2", source=record.AHEAD),
        stale("U2", kind=DECLINE),
        stale("E3", via=BUFFER),
        stale("E2", via=BUFFER, volume=OWNED),
        during("P2", data=True),
        during("P6", data=False),
        ("P6", two, [call(READ, 5, 6, 2)], [call(READ, 5, 6, status=UNAVAILABLE)], during("P6", False)[4]),
        ("P3", two, [call(READ, 2.5, 5, 1, client=B)], [call(READ, 2.2, 2.4, 2, client=B)], {}),
        ("P1", two, [call(DISCARD, 5, 6), call(READ, 7, 8, 0, 3)], [call(READ, 7, 8, 0, 3)], {}),
        ("S7", [*two, call(DISCARD, 5, 6)], [call(READ, 7, 8, 0, 3)], [call(READ, 7, 8, 2)], {}),
        ("R1", two, [call(READ, 5, 6, 2)], [call(READ, 5, 6, TORN, 2)], {}),
        ("E4", two, [call(READ, 5, 6, 2, source=RAM)], [call(READ, 5, 6, TORN, 2, source=RAM)], {}),
        ("E4", [], [call(EVICT, 1, 2, 0, flags=record.REPEATED)], [call(EVICT, 1, 2, 1, flags=record.REPEATED)], {}),
        ("S2", two, [call(READ, 5, 6, 2)], [call(READ, 5, 6, 1, 3)], {}),
        ("S3", [*two, call(WRITE_IF, 5, 6, 3, status=CONFLICT)], [call(READ, 7, 8, 2)], [call(READ, 7, 8, 3)], {}),
        (
            "D2",
            [*two, call(WRITE, 5, 6, 3, status=UNAVAILABLE, timeout=1000)],
            [call(READ, 7, 8, 2)],
            [call(READ, 7, 8, 3)],
            {},
        ),
        ("R4", [], [call(HOLD, 1, 2, 1, expected=1)], [call(HOLD, 1, 2, 2, expected=1)], {}),
        ("R5", [], [call(READ, 1, 9, volume=TEMP)], [call(READ, 6, 9, volume=TEMP)], {"deleted": {TEMP: 5 * MS}}),
        (
            "R6",
            two,
            [call(WRITE_IF, 5, 6, 3, expected=2, expected_version=2)],
            [call(WRITE_IF, 5, 6, 3, expected=1, expected_version=1)],
            {},
        ),
        (
            "R6",
            [*two, call(READ, 7, 8, 2)],
            [call(WRITE_IF, 5, 6, 3, expected=1, expected_version=1, status=CONFLICT)],
            [call(WRITE_IF, 5, 6, 3, expected=2, expected_version=2, status=CONFLICT)],
            {},
        ),
        ("U1", two, [call(UPDATE, 3, 6, 3, expected=2)], [call(UPDATE, 3, 6, 3, expected=1)], {}),
        ("U1", two, [call(READ, 5, 6, 2)], [call(READ, 5, 6, UPDATED | 7, 3)], {}),
        (
            "U1",
            [*two, call(DISCARD, 7, 8)],
            [call(UPDATE, 7, 9, 4, expected=0)],
            [call(UPDATE, 7, 9, 4, expected=1)],
            {},
        ),
        ("L1", [*lost, landed], [call(WRITE, 3.5, 6, 2, client=B)], [call(WRITE, 5, 6, 2, client=B)], {}),
        (
            "L1",
            [*killed, landed],
            [call(WRITE, 3.5, 6, 2, client=B)],
            [call(WRITE, 5, 6, 2, client=B)],
            {"deaths": {1: 4 * MS}},
        ),
        ("L1", [*lost, landed], [call(DISCARD, 3.5, 6, client=B)], [call(DISCARD, 5, 6, client=B)], {}),
        (
            "L1",
            [call(DISCARD, 1, 2, status=OUTCOME_UNKNOWN, timeout=1000), call(READ, 7, 8, 0, 2)],
            [call(WRITE, 1.5, 4, 1)],
            [call(WRITE, 3, 4, 1)],
            {},
        ),
        ("L2", [*lost, landed], [call(READ, 5, 6, 1, client=B)], [call(READ, 5, 6, 1)], {}),
        (
            "L2",
            [*killed, landed, call(READ, 7, 8, 1, client=B)],
            [call(CONNECT, 3, 6, client=B)],
            [call(CONNECT, 5, 6, client=B)],
            {"deaths": {1: 4 * MS}},
        ),
        (
            "L3",
            [*lost, landed, call(READ, 7, 8, 1, client=B)],
            [call(SETTLE, 3, 6, client=B)],
            [call(SETTLE, 5, 6, client=B)],
            {},
        ),
        (
            "O1",
            [],
            [call(WRITE, 1, 5, 1, via=QUEUE), call(WRITE, 2, 5, 2, via=QUEUE)],
            [call(WRITE, 1, 5, 2, via=QUEUE), call(WRITE, 2, 5, 1, via=QUEUE)],
            {},
        ),
        (
            "O2",
            [call(WRITE, 1, 2, 1), call(WRITE, 3, 9, 2, via=QUEUE)],
            [call(READ, 4, 5, 1, source=LOCAL)],
            [call(READ, 4, 5, 1, source=RAM)],
            {},
        ),
        (
            "O2",
            [call(WRITE, 1, 2, 1), call(WRITE, 4, 9, 2, via=QUEUE)],
            [call(READ, 3, 9, 1, via=QUEUE)],
            [call(READ, 3, 9, 2, via=QUEUE)],
            {},
        ),
        (
            "O4",
            [*killed, call(record.CLOSE, 4, 5)],
            [call(READ, 6, 7, 9, client=B)],
            [call(READ, 6, 7, 1, client=B)],
            {},
        ),
        ("O3", [], [], [call(MISCOUNT, 1, 2)], {}),
        (
            "O3",
            [],
            [call(READ, 900, 0, via=QUEUE, status=PENDING, timeout=1000)],
            [call(READ, 1, 0, via=QUEUE, status=PENDING, timeout=1000)],
            {"deaths": {1: 1000 * MS}},
        ),
        (
            "D1",
            [],
            [call(READ, 1, 3, status=UNAVAILABLE, timeout=1000)],
            [call(READ, 1, 900, status=UNAVAILABLE, timeout=1000)],
            {},
        ),
        ("D4", [], [call(READ, 1, 3, status=UNAVAILABLE, timeout=1000)], [call(READ, 1, 3, status=UNAVAILABLE)], {}),
        (
            "P4",
            cached,
            [call(READ, 5, 6, 1, client=B, source=record.PEER)],
            [call(READ, 5, 6, 1, client=B, source=RAM)],
            {},
        ),
        (
            "P4",
            [*cached, call(READ, 5, 6, 1, client=B, source=LOCAL)],
            [],
            [call(READ, 11, 12, 1, client=B, source=LOCAL)],
            during("P2", True)[4],
        ),
        (
            "E1",
            attached,
            [call(READ, 5, 6, client=B, volume=OWNED, status=9)],
            [call(READ, 5, 6, 1, client=B, volume=OWNED)],
            {},
        ),
        (
            "E1",
            [*attached, call(ATTACH, 11, 12, client=B, volume=OWNED)],
            [],
            [call(READ, 13, 14, 1, volume=OWNED, via=BUFFER)],
            {},
        ),
        (
            "E5",
            [*attached, call(READ, 15, 16, 1, client=B, volume=OWNED)],
            [call(DETACH, 11, 12, volume=OWNED)],
            [],
            {},
        ),
    ]


def majority_cases() -> list[tuple[str, list[Call], list[Call], list[Call], dict]]:
    """The same, for what the coordinators' failures may and may not do. An outage lasts from 10 ms to 8 s."""
    one, cold, own = [call(WRITE, 1, 2, 1)], record.COLD, record.COLD_BLOCKS

    def during(promise: str, limit: float = 5, outage: Outage | None = None) -> dict:
        return {"episodes": [Episode(4 * MS, 10**11, "fault", "", (promise,), promise, limit, (), (), outage)]}

    everyone, node, block = (
        during(promise, outage=Outage(10 * MS, 8000 * MS, processes, blocks))
        for promise, processes, blocks in [("V2", (), ()), ("V11", (1,), ()), ("V11", (), (0,))]
    )
    hit = call(READ, 5, 6, volume=cold, block=own, timeout=0, source=LOCAL)
    return [
        ("V2", one, [call(WRITE, 9, 12, 2)], [call(WRITE, 11, 12, 2)], everyone),
        ("V2", one, [call(DISCARD, 11, 8001)], [call(DISCARD, 11, 12)], everyone),
        ("V2", [], [call(DISCARD, 11, 12)], [call(DISCARD, 1270, 1271)], everyone),
        ("V2", one, [call(READ, 1250, 1251, 1, source=LOCAL)], [call(READ, 1270, 1271, 1, source=LOCAL)], everyone),
        ("V2", one, [call(READ, 9, 1200, 1)], [call(READ, 9, 2000, 1)], everyone),
        ("V2", one, [call(READ, 2000, 12900, 1)], [call(READ, 2000, 13100, 1)], everyone),
        ("V2", one, [], [call(READ, 2000, 2001, status=UNAVAILABLE)], everyone),
        ("V11", one, [call(READ, 2000, 2001, 1, client=B)], [call(READ, 2000, 2001, 1)], node),
        ("V11", one, [call(WRITE, 11, 12, 2, block=1)], [call(WRITE, 11, 12, 2)], block),
        ("V10", [], [call(READ, 5, 400, volume=cold)], [call(READ, 5, 600, volume=cold)], during("V10")),
        ("V10", [call(READ, 7, 8, volume=cold, block=own, timeout=0, status=UNAVAILABLE)], [], [hit], during("V10")),
        (
            "V10",
            [],
            [call(READ, 99_900, 101_000, volume=cold)],
            [call(READ, 99_400, 101_000, volume=cold)],
            during("V10"),
        ),
        ("V12", [], [call(WRITE, 5, 400, 1, block=1)], [call(WRITE, 5, 600, 1, block=1)], during("V12")),
        ("M9", one, [call(WRITE, 5, 1900, 2)], [call(WRITE, 5, 2100, 2)], during("M9", 2)),
    ]


def snapshot_problems() -> list[str]:
    """The command runs from 10 to 20 ms. In that time block 0 gets 2, and after that block 1 gets 4."""
    blocks = {
        (0, 0): [call(WRITE, 1, 2, 1), call(WRITE, 11, 12, 2), call(WRITE, 21, 22, 5)],
        (0, 1): [call(WRITE, 1, 2, 3), call(WRITE, 13, 14, 4), call(WRITE, 15, 16, 6, status=CONFLICT)],
    }
    problems = []
    for values, flipped, due in [
        ((1, 3), 0, set()),
        ((2, 3), 0, set()),
        ((2, 4), 0, set()),
        ((0, 3), 0, {"SN1"}),
        ((1, 4), 0, {"SN2"}),
        ((5, 4), 0, {"SN3"}),
        ((2, 6), 0, {"SN3"}),
        ((2, 4), 1, {"SN3"}),
    ]:
        pages = {place: (value, snapshots.checksum(place, value) ^ flipped) for place, value in zip(blocks, values)}
        for promise in ("", "B7", "SS1"):
            flaws = snapshots.flaws(Snapshot("", 10 * MS, 20 * MS, pages, promise), blocks)
            if (broken := {flaw.promises[0] for flaw in flaws}) != {promise or it for it in due}:
                problems.append(f"a copy of {values} for {promise or 'SN1'} broke {broken}")
    return problems


def life_cases() -> list[tuple[str, Beginning, list[Call], list[Call], list[Call]]]:
    """The fault, a beginning from 10 to 20 ms that gives block 0 the value 7, and calls as in `cases`."""
    root, later = record.FAMILY, record.FAMILY + 1

    def own(kind: int, start: float, value: int, version: int, **more: int) -> Call:
        return call(kind, start, start + 1, value, version, **({"volume": root} | more))

    def cloned(kind: int, start: float, value: int, version: int, **more: int) -> Call:
        return own(kind, start, value, version, volume=later, **more)

    clone = Beginning(later, {0: 7, 1: 0}, 10 * MS, 20 * MS, lives.INHERITED)
    rollback = Beginning(later, {0: 7, 1: 0}, 10 * MS, 20 * MS, earlier=root)
    parent = [own(WRITE, 1, 7, 2), own(WRITE, 5, 8, 3)]
    inherited, restored = [cloned(READ, 30, 7, 1)], [own(READ, 30, 7, 9)]
    return [
        ("a clone shows its parent's later write", clone, parent, inherited, [cloned(READ, 30, 8, 3)]),
        ("a clone inherits nothing", clone, parent, inherited, [cloned(READ, 30, 0, 0)]),
        ("a flatten changes a version", clone, parent, inherited, [cloned(READ, 30, 7, 4)]),
        ("a flatten undoes a write", clone, [cloned(WRITE, 22, 9, 4)], [cloned(READ, 30, 9, 4)], inherited),
        ("a flatten undoes a discard", clone, [cloned(DISCARD, 22, 0, 0)], [cloned(READ, 30, 0, 4)], inherited),
        (
            "a parent shows its clone's write",
            clone,
            [*parent, cloned(WRITE, 22, 9, 4)],
            [own(READ, 30, 8, 3)],
            [own(READ, 30, 9, 4)],
        ),
        ("a rollback leaves a block out", rollback, parent, restored, [own(READ, 30, 8, 3)]),
        ("a rollback gives zeros", rollback, parent, restored, [own(READ, 30, 0, 9)]),
        ("a cache outlasts a rollback", rollback, parent + restored, [], [own(READ, 40, 7, 2, source=LOCAL)]),
        (
            "a rollback leaves data where its snapshot has none",
            rollback,
            [own(WRITE, 5, 6, 3, block=1)],
            [own(READ, 30, 0, 9, block=1)],
            [own(READ, 30, 6, 3, block=1)],
        ),
        (
            "a rollback undoes a write, and not an earlier one",
            rollback,
            [*parent, *restored, own(WRITE, 15, 5, 5), own(READ, 30, 6, 4, block=1)],
            [own(WRITE, 18, 6, 4, block=1)],
            [own(WRITE, 12, 6, 4, block=1)],
        ),
        (
            "a write after a rollback is lost",
            rollback,
            [*parent, own(WRITE, 22, 5, 10)],
            [own(READ, 30, 5, 10)],
            restored,
        ),
        (
            "a volume that is half rolled back answers",
            rollback,
            parent + restored,
            [own(READ, 18, 7, 9)],
            [own(READ, 8, 7, 9)],
        ),
        (
            "a flatten fails a call",
            clone,
            [],
            [cloned(READ, 30, 0, 0, status=UNAVAILABLE)],
            [cloned(READ, 30, 0, 0, status=record.CORRUPT)],
        ),
    ]


def life_problems() -> list[str]:
    def is_wrong(calls: list[Call], beginning: Beginning) -> bool:
        return "P3" in judged(lives.split(calls, [beginning])) or any(lives.needless_refusals(calls, {}, []))

    root, values = record.FAMILY, {0: 7}
    twice = [
        Beginning(root + n + 1, values, at * MS, (at + 10) * MS, earlier=root + n) for n, at in enumerate((10, 40))
    ]
    unseen_between = [call(WRITE, 30, 31, 8, 5, volume=root), call(READ, 60, 61, 7, 6, volume=root)]
    return ["misjudged: two rollbacks in a row"] * bool(judged(lives.split(unseen_between, twice))) + [
        f"misjudged: {fault}"
        for fault, beginning, shared, good, bad in life_cases()
        if is_wrong(shared + good, beginning) or not is_wrong(shared + bad, beginning)
    ]


def simulate(dice: random.Random, spread: int) -> list[Call]:
    """The calls of a correct register. Each takes effect at one moment within its time."""
    calls, value, version, seen = [], 0, 0, (0, 0)
    for n in range(1, 80):
        kind, at = dice.choices([READ, WRITE, WRITE_IF, UPDATE, DISCARD], [10, 4, 3, 3, 1])[0], 1000 + 10 * n
        expected = seen if kind == WRITE_IF else (value, 0) if kind == UPDATE else (0, 0)
        status = (
            CONFLICT
            if kind == WRITE_IF and seen[1] != version
            else OUTCOME_UNKNOWN
            if kind != READ and dice.random() < 0.1
            else OK
        )
        if kind == READ:
            seen = value, version
        elif status == OK or status == OUTCOME_UNKNOWN and dice.random() < 0.5:
            value, version = 0 if kind == DISCARD else n, n
        calls.append(
            call(
                kind,
                at - dice.randrange(1, spread),
                at + dice.randrange(1, spread),
                value if kind == READ else n * (kind != DISCARD),
                version * (status == OK),
                expected=expected[0],
                expected_version=expected[1],
                status=status,
                timeout=1000,
            )
        )
    return calls


def made_stale(calls: list[Call], dice: random.Random) -> list[Call] | None:
    """Gives one read the answer of a write that a later acknowledged write had replaced before the read began."""
    reads = [c for c in calls if c.kind == READ and c.status == OK]
    read = dice.choice(reads) if reads else None
    done = sorted(
        (c for c in calls if read and WRITE <= c.kind <= UPDATE and c.status == OK and c.end < read.start),
        key=lambda c: c.version,
    )
    return (
        [c._replace(value=done[-2].value, version=done[-2].version) if c is read else c for c in calls]
        if done[1:]
        else None
    )


def main() -> None:
    problems, dice = snapshot_problems() + life_problems(), random.Random(1)
    for promise, shared, good, bad, facts in (planted := cases() + majority_cases()):
        if judged(shared + good, **facts) or promise not in judged(shared + bad, **facts):
            problems.append(
                f"{promise}: the good record broke {judged(shared + good, **facts)}, and the bad one {judged(shared + bad, **facts)}"
            )
    records = [simulate(dice, dice.choice([3, 8, 25])) for _ in range(500)]
    if sys.argv[1:]:
        deaths, episodes, deleted = pickle.loads((Path(sys.argv[1]) / "facts").read_bytes())
        blocks = history.Judge(list(record.load(Path(sys.argv[1]) / "all.calls")), deaths, episodes, deleted).blocks
        records += [calls for (volume, _), calls in blocks.items() if volume == record.MAIN and len(calls) < 1000][:500]
    spoiled = [stale for calls in records if (stale := made_stale(calls, dice))]
    problems += [f"a good record broke {broken}" for calls in records if (broken := judged(calls))]
    problems += ["a stale read passed" for calls in spoiled if "P3" not in judged(calls)]
    print(
        *problems,
        f"controls: {len(planted) + len(life_cases())} planted faults, {len(records)} good records and {len(spoiled)} with a stale read; "
        f"{len(problems)} were misjudged",
        sep="\n",
    )
    sys.exit(bool(problems))


if __name__ == "__main__":
    main()
