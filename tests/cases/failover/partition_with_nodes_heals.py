"""One of four servers is cut off for 2.5 s together with two of the three nodes, four times.

Must hold: `status` never calls another server sick, no call fails, and the history is linearizable."""

from hosts import *

SPELLS, CALM, APART = 4, 7, 2.5

rig = Rig(4, 3, hosts=True, poll="0s")
rig.run("volume", "create", "v", "--size", "1GiB")
logs = [f"{rig.tmp}/ops{it}" for it in range(3)]
load = {"RATE": 180, "DEPTH": 32, "WRITES": 0.3, "BLOCKS": 512, "SECS": (SPELLS + 1) * CALM + SPELLS * APART}
nodes = [rig.load(f"n{it}", ME=it + 1, LOG=log, **load) for it, log in enumerate(logs)]
side = "{ " + ", ".join(map(rig.ip, ("s3", "n0", "n1"))) + " }"
accused = set()
time.sleep(CALM)
for spell in range(SPELLS):
    rig.drop(f"ip saddr {side} ip daddr != {side}", f"ip saddr != {side} ip daddr {side}")
    time.sleep(APART)
    rig.heal("s3")
    end = time.monotonic() + CALM
    while time.monotonic() < end:
        sick = (it["cause"] for it in rig.ask("status").get("warnings", []) if it["code"] == "link-sick")
        accused |= {(spell, name) for cause in sick for name in re.findall(r"^server [012]\b", cause)}
        time.sleep(0.5)
errors = sum(rig.done(node)["errors"] for node in nodes)
calls = [call for log in logs for call in history(log)]
longest, wrong = max(call[3] - call[2] for call in calls), wrong_blocks(calls)
verdict(
    not (accused or errors or wrong),
    f"called sick: {sorted(accused)}; of {len(calls)} calls {errors} failed, the longest took {longest:.1f} s; wrong: {wrong}",
)
