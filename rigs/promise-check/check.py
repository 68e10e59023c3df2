"""Records what clients send and get back while processes fail under load, and gives a verdict on each promise.

Usage: check.py BINARY [SEED] [SECONDS]. See docs/promise-check.md.
"""

import itertools
import json
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises import PROMISES

HERE = Path(__file__).resolve().parent
ROUND_SECONDS, ROUND_LIMIT = 60, 420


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


def main() -> None:
    binary = Path(sys.argv[1]).resolve()
    seed, seconds = int(sys.argv[2]) if sys.argv[2:] else 1, float(sys.argv[3]) if sys.argv[3:] else 120
    seeds, deadline = itertools.count(seed * 1000), time.monotonic() + seconds
    rounds: list[dict] = []
    troubles: list[str] = []  # of the rig itself

    def lane() -> None:
        while (left := deadline - time.monotonic()) > min(15, seconds / 2):
            only = ["away_for_a_minute"] * ((number := next(seeds)) == seed * 1000 and seconds >= 600)
            done = script("one_round.py", binary, number, min(ROUND_SECONDS, left), *only)
            if done.returncode:
                troubles.append(f"seed {number}: the round did not end (exit {done.returncode}): {done.stderr[-500:]}")
                print(troubles[-1], flush=True)
                return
            rounds.append(report := json.loads(done.stdout))
            for failure in report["failures"]:
                print(
                    f"seed {report['seed']}, {' '.join(failure['promises'])}, in or after ({failure['during']}): {failure['text']}",
                    flush=True,
                )

    if (controls := script("controls.py")).returncode:
        troubles.append("the controls failed")
    lanes = max(1, min(8, len(os.sched_getaffinity(0)) // 2))
    with ThreadPoolExecutor(lanes) as pool:
        for task in [pool.submit(lane) for _ in range(lanes)]:
            task.result()
    print((controls.stdout + controls.stderr).strip())
    sys.exit(bool(verdicts(rounds) or troubles or not rounds))


if __name__ == "__main__":
    main()
