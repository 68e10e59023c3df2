"""Prints from a record that a round has kept. Usage: show.py FOLDER [VOLUME:BLOCK FROM TO], with times in seconds.

With only the folder it checks the record again. Otherwise it lists one block's calls of that time, among the round's
events."""

import pickle
import sys
from pathlib import Path

import history
import record

folder = Path(sys.argv[1])
calls = list(record.load(folder / "all.calls"))
if sys.argv[2:]:
    block, first, last = tuple(map(int, sys.argv[2].split(":"))), float(sys.argv[3]) * 1e9, float(sys.argv[4]) * 1e9
    lines = [
        (float(c.start), str(c))
        for c in calls
        if (c.volume, c.block) == block
        and c.kind <= record.EVICT
        and c.start < last
        and (c.end or c.start + 5e9) > first
    ]
    lines += [
        (time, line[:200])
        for line in (folder / "events.log").read_text().splitlines()
        if first - 5e9 < (time := float(line.split()[0]) * 1e9) < last
    ]
    print(*(line for _, line in sorted(lines)), sep="\n")
else:
    for failure in history.Judge(calls, *pickle.loads((folder / "facts").read_bytes())).everything().failures:
        print(*failure.promises, failure.text)
