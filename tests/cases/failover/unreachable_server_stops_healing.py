"""A fifth server is added and started, but its host's firewall lets nobody dial it. It can still dial the coordinators.
With `old`, it is one of the first five, and its own shards have been mirrored elsewhere since the firewall closed.
`status` says healthy. Later one of the other four servers dies. The remaining three have room for its shards.

Must hold: after `remirror_after`, the dead server's shards are mirrored on the servers that can take them.
In the control the fifth server does not run at all.
"""

from loaded import *

BLOCKS, REMIRROR_AFTER, PATIENCE = 24000, 20, 130
IS_OLD, IS_CONTROL = "old" in sys.argv, sys.argv[-1] == "control"

# `resync_rate` makes these small shards take seconds to copy, where real ones take minutes.
boot(5 if IS_OLD else 4, threads=1, shards=None, remirror_after=f"{REMIRROR_AFTER}s", resync_rate="4MiB")
fill(BLOCKS)
rules = "table ip t { chain i { type filter hook input priority 0; tcp dport 7404 drop\n}\n}"
subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)
if not IS_OLD:
    oc("add-server", "127.0.0.1:7404=d4", check=True), server(4)
if IS_CONTROL:
    stop(servers[4])
time.sleep(5)
oc("status", "--wait", "60s", check=True)
print("before:", health())
stop(servers[0])
began, told = time.monotonic(), 0
time.sleep(3)
while (left := len((seen := status())["shards"]["unprotected"])) and time.monotonic() - began < PATIENCE:
    if time.monotonic() - told > 10:
        told = time.monotonic()
        print(
            f"after {told - began:.0f} s: {left} shards have one copy, {seen['shards']['moving']} are to move, and {len(seen['resyncs'])} servers are being copied to"
        )
    time.sleep(0.3)
verdict(
    not left,
    f"{left} of {seen['shards']['total']} shards have one copy {time.monotonic() - began:.0f} s after the failure, with remirror_after = {REMIRROR_AFTER} s",
)
