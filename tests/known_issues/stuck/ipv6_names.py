"""Hosts whose names have only IPv6 addresses. Usage: SCRIPT BINARY. Exit 0 if the cluster forms."""

from prelude import *


open("hosts", "w").write("127.0.0.1 localhost\n" + "".join(f"fd00:b9::{k + 1} store{k}\n" for k in range(3)))
subprocess.run("mount --bind hosts /etc/hosts".split(), check=True)
for k in range(3):
    subprocess.run(f"ip addr add fd00:b9::{k + 1}/128 dev lo nodad".split(), check=True)


def form(name, hosts):
    os.mkdir(name)
    os.environ["ONECOPY_CLUSTER"] = f"{DIR}/{name}/cluster.toml"
    coordinators = ",".join(f"{host}:{7300 + k}" for k, host in enumerate(hosts))
    oc(
        "init",
        *(f"{host}:{7400 + k}" for k, host in enumerate(hosts)),
        "--coordinators",
        coordinators,
        "--ram",
        "8MiB",
        check=True,
    )
    kids = [start(role, k, f"{name}/{role}-{k}") for role in ("coordinator", "server") for k in range(3)]
    waited = oc("status", "--wait", "15s")
    listening = subprocess.run("ss -Hltn sport = :7300".split(), capture_output=True, text=True).stdout.split()
    print(
        f"{name}: status exits {waited.returncode}; coordinator 0 listens on {listening[3:4]}\n  {waited.text.splitlines()[0]}"
    )
    stop(*kids, how=signal.SIGKILL)
    return waited.returncode == 0


if not form("literals", [f"[fd00:b9::{k + 1}]" for k in range(3)]):
    sys.exit("set-up failed: no cluster on IPv6 literals")
formed = form("names", [f"store{k}" for k in range(3)])
print(f"clusters formed on IPv6-only names: {int(formed)} of 1")
sys.exit(not formed)
