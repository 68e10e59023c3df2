"""Three nodes call at a steady rate while one fault lasts. Every answer is checked, and the longest call is the figure."""

import os
import sys

if "UNDER_LOAD_INSIDE" not in os.environ:  # run again with a network and mounts of our own
    os.execvpe("unshare", ["unshare", "-mn", sys.executable, *sys.argv], os.environ | {"UNDER_LOAD_INSIDE": "1"})
from hosts import *

BLOCKS = 4096
signal.signal(signal.SIGALRM, lambda *_: sys.exit("out of time"))
signal.alarm(230)


def judge(rig, name, strike, heal, seconds=40):
    """Each node makes 400 calls a second, a fifth of them writes, with DEPTH (32) in flight at most."""
    rig.run("volume", "create", "v", "--size", "1GiB")
    rig.fill(BLOCKS, LOG=f"{rig.tmp}/fill")
    rig.run("status", "--wait", "30s")
    load = dict(
        RATE=os.environ.get("RATE", 400), DEPTH=os.environ.get("DEPTH", 32), WRITES=0.2, BLOCKS=BLOCKS, SECS=seconds + 6
    )
    nodes = [rig.load(f"n{k}", ME=k + 1, LOG=f"{rig.tmp}/ops{k}", **load) for k in range(3)]
    time.sleep(3)
    before, began = rig.changes(), time.monotonic()
    strike()
    time.sleep(seconds)
    changes, ended, seen = rig.changes() - before, time.monotonic(), rig.ask("status")
    heal()
    results = [rig.done(node) for node in nodes]
    healed = rig.run("status", "--wait", "60s", check=False).returncode == 0
    rig.done(rig.load(DEPTH=32, SEQ=1, TOTAL=BLOCKS, SECS=60, LOG=f"{rig.tmp}/back"))
    calls = [call for k in range(3) for call in history(f"{rig.tmp}/ops{k}")]
    wrong = len(wrong_blocks(calls + history(f"{rig.tmp}/fill") + history(f"{rig.tmp}/back")))
    during = [call for call in calls if began <= call[2] < ended]
    waits, errors = [call[3] - call[2] for call in during], sum(call[5] != 0 for call in calls)
    print(
        f"{name}: {len(during) / (ended - began):.0f} calls/s, {changes} map changes, healed {healed},",
        f"status {seen.get('verdict')} {sorted({it['code'] for it in seen.get('warnings', [])})}",
        *{it["last_error"][-80:] for it in results if "last_error" in it},
    )
    verdict(
        max(waits) <= 5 and not errors and not wrong and healed,
        f"the longest call took {max(waits):.1f} s; {sum(it > 5 for it in waits)} of {len(waits)} took over 5 s, {errors} errors, {wrong} wrong blocks",
    )
