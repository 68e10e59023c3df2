"""Records what clients send and get back while processes fail under load, and gives a verdict on each promise.

Usage: check.py BINARY [SEED] [SECONDS | all | EPISODE,...]. See docs/promise-check.md.
"""

import itertools
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from one_round import EPISODES
from promises import PROMISES

HERE = Path(__file__).resolve().parent
ROUND_SECONDS, ROUND_LIMIT = 60, 420
EPISODES_IN_A_ROUND, MOST_OFFERS = 4, 12
Play = Callable[[float, list[str]], dict | None]


def script(name: str, *words: object) -> subprocess.CompletedProcess[str]:
    command = ["timeout", ROUND_LIMIT, sys.executable, "-B", HERE / name, *words]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True)


def verdicts(rounds: list[dict]) -> int:
    """Prints them, and says how many promises are broken."""
    counts: Counter[str] = sum((Counter(report["counts"]) for report in rounds), Counter())
    counts["episodes in all"] = sum(n for key, n in counts.items() if key.startswith("episode "))
    broken = defaultdict(list)
    for report in rounds:
        for failure in report["failures"]:
            for promise in failure["promises"]:
                broken[promise].append(report["seed"])
    waits = {
        key: max(report["longest"].get(key, 0) for report in rounds) for report in rounds for key in report["longest"]
    }
    print(
        "\nlongest, in seconds:",
        ", ".join(f"{key.removeprefix('wait in ')} {wait:.1f}" for key, wait in sorted(waits.items())),
        end="\n\n",
    )
    for promise, (text, evidence) in PROMISES.items():
        found = [(counts[f"episodes for {promise}" if key == "episodes" else key], key) for key in evidence]
        verdict = (
            f"BROKEN {len(broken[promise])} times, seeds {sorted(set(broken[promise]))[:6]}"
            if promise in broken
            else "held"
            if found[0][0]
            else "not exercised"
        )
        print(f"{promise:4}{verdict}: {text} ({', '.join(f'{n:,} {key}' for n, key in found)})")
    print(
        f"\n{len(broken)} of {len(PROMISES)} promises broken in {len(rounds)} rounds, {counts['episodes in all']:,} episodes and {counts['calls']:,} calls"
    )
    print(counts[untimed := "episodes not timed, as the machine's disk was slow"], untimed)
    unplayed = {name for report in rounds for name in report["episodes"] if not counts[f"episode {name}"]}
    print("never played:", ", ".join(sorted(unplayed)) or "none")
    return len(broken)


def by_time(seconds: float) -> Callable[[Play], None]:
    deadline, longest = time.monotonic() + seconds, iter(["away_for_a_minute"] * (seconds >= 600))

    def lane(play: Play) -> None:
        while (left := deadline - time.monotonic()) > min(15, seconds / 2):
            if not play(min(ROUND_SECONDS, left), [*itertools.islice(longest, 1)]):
                return

    return lane


def by_name(names: list[str], seed: int) -> Callable[[Play], None]:
    """An episode that a round never began, or that did not suit its cluster, is offered to another round."""
    waiting, offers, lock = random.Random(seed).sample(names, len(names)), Counter[str](), threading.Lock()

    def lane(play: Play) -> None:
        while True:
            with lock:
                chosen, waiting[:] = waiting[:EPISODES_IN_A_ROUND], waiting[EPISODES_IN_A_ROUND:]
            if not chosen:
                return
            if report := play(0, chosen):
                with lock:
                    offers.update(left := Counter(chosen) - Counter(report["begun"]))
                    waiting[:0] = [name for name in left.elements() if offers[name] < MOST_OFFERS]

    return lane


def main() -> None:
    binary = Path(sys.argv[1]).resolve()
    seed, extent = int(sys.argv[2]) if sys.argv[2:] else 1, sys.argv[3] if sys.argv[3:] else "120"
    seeds = itertools.count(seed * 1000)
    rounds: list[dict] = []
    troubles: list[str] = []  # of the rig itself

    def play(seconds: float, chosen: list[str]) -> dict | None:
        number, start = next(seeds), time.monotonic()
        done = script("one_round.py", binary, number, seconds, *[",".join(chosen)] * bool(chosen))
        if done.returncode:
            troubles.append(f"seed {number}: {chosen} did not end (exit {done.returncode}): {done.stderr[-500:]}")
            print(troubles[-1], flush=True)
            return None
        rounds.append(report := json.loads(done.stdout))
        print(f"seed {number}, {time.monotonic() - start:.0f} s: {', '.join(report['begun'])}", flush=True)
        for failure in report["failures"]:
            print(
                f"  {' '.join(failure['promises'])}, in or after ({failure['during']}): {failure['text']}", flush=True
            )
        if keep := os.environ.get("KEEP"):
            Path(keep).mkdir(parents=True, exist_ok=True)
            (Path(keep) / f"{number}.json").write_text(done.stdout)
        return report

    if (controls := script("controls.py")).returncode:
        troubles.append("the controls failed")
    lane = (
        by_time(float(extent))
        if extent[0].isdigit()
        else by_name(list(EPISODES) if extent == "all" else extent.split(","), seed)
    )
    lanes = int(os.environ.get("AT_ONCE", max(1, min(8, len(os.sched_getaffinity(0)) // 2))))
    with ThreadPoolExecutor(lanes) as pool:
        for task in [pool.submit(lane, play) for _ in range(lanes)]:
            task.result()
    print((controls.stdout + controls.stderr).strip())
    sys.exit(bool(verdicts(rounds) or troubles or not rounds))


if __name__ == "__main__":
    main()
