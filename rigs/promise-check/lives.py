"""Cuts a volume's record into lives, each of which begins with a snapshot's blocks. history.py judges each as a volume."""

from collections import defaultdict
from collections.abc import Iterator

from record import (
    CONFLICT,
    DISCARD,
    FAMILY,
    NEVER,
    OK,
    OPERATOR,
    OUTCOME_UNKNOWN,
    PENDING,
    READ,
    UNAVAILABLE,
    UPDATE,
    WRITE,
    WRITE_IF,
    Beginning,
    Call,
    Episode,
    Failure,
)

INHERITED = 1  # the version of a block that a clone has not written


def split(calls: list[Call], beginnings: list[Beginning]) -> list[Call]:
    volumes: dict[int, list[Call]] = defaultdict(list)
    for c in calls:
        volumes[c.volume].append(c)
    for it in beginnings:
        if it.earlier:
            following = min((other.start for other in beginnings if other.earlier == it.life), default=NEVER)
            volumes[it.earlier], later = divide(volumes[it.earlier], it, following)
            volumes[it.life] += later
    for it in beginnings:
        versions = first_versions(volumes[it.life], it)
        volumes[it.life] += [
            Call(it.start, 0, it.end, value, version, volume=it.life, block=block, kind=WRITE, via=OPERATOR)
            for block, value in it.values.items()
            if value and (version := it.version or versions.get(block, INHERITED))
        ]
    return [c for own in volumes.values() for c in own]


def first_versions(calls: list[Call], beginning: Beginning) -> dict[int, int]:
    """The version that each of the snapshot's blocks was given, as far as a later call shows it."""
    versions: dict[int, int] = {}
    for c in calls:
        if c.status == OK and c.kind < WRITE and c.start > beginning.end and c.value == beginning.values[c.block] != 0:
            versions[c.block] = min(c.version, versions.get(c.block, NEVER))
    return versions


def divide(calls: list[Call], beginning: Beginning, following: int) -> tuple[list[Call], list[Call]]:
    """The old life lasted at least until the start of each call whose version the rollback has replaced. A call that
    overlaps the time from then to the command's end may be of either life, so in both its outcome counts as unknown."""
    versions, moment = first_versions([c for c in calls if c.end < following], beginning), beginning.start
    for c in calls:
        if c.status == OK and c.start < beginning.end and 0 < c.version < versions.get(c.block, 0):
            moment = moment if beginning.may_repeat else max(moment, c.start)
    shrunk = {c.block for c in calls if c.kind == DISCARD and c.via == OPERATOR}  # their zeros have several versions
    old, new = [], []
    for c in calls:
        if c.start > beginning.end:
            new.append(c)
            # The read that it rests on may have been an earlier one.
            if c.kind == WRITE_IF and c.status == OK and (c.expected or c.block not in shrunk):
                new.append(c._replace(kind=READ, via=OPERATOR, sent=0, value=c.expected, version=c.expected_version))
        elif 0 < c.end < moment or c.kind > DISCARD or c.status not in (OK, OUTCOME_UNKNOWN, PENDING):
            old.append(c)
        else:
            status = PENDING if c.status == PENDING else OUTCOME_UNKNOWN if c.kind >= WRITE else UNAVAILABLE
            either = c._replace(kind=WRITE if WRITE <= c.kind <= UPDATE else c.kind, status=status)
            old.append(either)
            new.append(either)
    return old, [c._replace(volume=beginning.life) for c in new]


def needless_refusals(calls: list[Call], disturbed: dict[int, int], episodes: list[Episode]) -> Iterator[Failure]:
    """A volume stays in use while it is cloned, flattened, backed up or replicated."""
    for c in calls:
        if (
            c.volume >= FAMILY
            and c.status not in (OK, CONFLICT, UNAVAILABLE, OUTCOME_UNKNOWN, PENDING)
            and c.end < disturbed.get(c.volume, NEVER)
            and not any(c.status in e.errors and e.start < c.end and c.start < e.end for e in episodes)
        ):
            yield Failure(["CL5"], c.start, f"it was refused for no cause: {c}")
