"""`status` must warn of a coordinator that has fallen out of the majority.

Steps: a follower is shut out by the other two, here because its credential was revoked before the new file reached it. Follow
docs/growing.md to reboot a host: "First see that `status` has no warning about another coordinator", and `ok-to-stop`. Restart that
host's coordinator and server.
Must hold: `status` warns, or else the cluster has a leader again after the reboot.
"""

from ops import *

cluster = Cluster()
oc("volume", "import", "v", "-", data=image(256, 1), check=True)
out, rebooted = [it["id"] for it in status()["coordinators"] if not it["leader"]]
issued = json.loads(oc("credential", "list", "--json").stdout)
oc("credential", "revoke", next(it["serial"] for it in issued if it["holder"] == f"coordinator {out}"), check=True)
time.sleep(5)
seen = status()
print(
    "coordinators:",
    [it["state"] for it in seen["coordinators"]],
    "| warnings:",
    seen["warnings"],
    "| settled:",
    seen["settled"],
)
if seen["warnings"]:
    verdict(True, "status warns")
show("ok-to-stop", rebooted, check=True)
cluster.stop_server(rebooted)
stop(cluster.coordinators.pop(rebooted))
cluster.up([rebooted], [rebooted])
time.sleep(5)
has_leader = until(lambda: any(it["leader"] for it in status()["coordinators"]), 30)
print("after the reboot:", health())
verdict(
    has_leader,
    f"status had no warning; the coordinators {'have a' if has_leader else 'have no'} leader after the reboot",
)
