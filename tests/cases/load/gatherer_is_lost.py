"""12 servers in two groups serve reads and writes. In turn a gatherer is frozen, it is killed, its second is killed, and
both are frozen with their domain.

Must hold: no call fails or takes over 2 s, no other server is thrown out, and the groups return to their gatherers.
Usage: SCRIPT BINARY
"""

import os

os.environ.setdefault("UNDER", "/dev/shm")
from loaded import *

SERVERS, GATHERER, SECOND = 12, 0, 11
# The first group is of the servers 0 to 4 and 11, which share a domain.
DOMAIN = [*range(5), SECOND]


def is_gathered() -> bool:
    """A coordinator then has each server's link and two gatherers' connections. The other coordinators have a few."""
    listing = subprocess.run("ss -Htnp state established dport = :7300".split(), capture_output=True, text=True)
    owners = [int(it) for it in re.findall(r"pid=(\d+)", listing.stdout)]
    return [owners.count(servers[k].pid) for k in servers] == [1 + (k in (GATHERER, 5)) for k in servers]


def await_gatherers() -> None:
    deadline = time.monotonic() + 30
    while not (status().get("settled") and is_gathered()):
        if time.monotonic() > deadline:
            verdict(False, f"the notes do not return to two gatherers; {health()}")
        time.sleep(0.3)


def lose(lost: list[int], how: signal.Signals) -> float:
    await_gatherers()
    logs = {k: len(log(f"server-{k}")) for k in servers}
    node = load(RATE=400, WRITES=0.25, BLOCKS=1 << 16, DEPTH=48, PLACEMENT=0, TIMEOUT=20, SECONDS=4)
    time.sleep(1)
    poke("longest", 0)
    for k in lost:
        servers[k].send_signal(how)
    seen = results(node)
    for k in set(servers) - set(lost):
        for line in re.findall(r"new members.*", log(f"server-{k}")[logs[k] :]):
            if not re.search(rf"(primary|mirror)={k}\b", line):
                verdict(False, f"without {lost}, server {k} is thrown out: {line}")
    if seen["errors"] or seen.get("died") or seen.get("refused"):
        verdict(False, f"without {lost}: {seen}")
    for k in lost:
        servers[k].send_signal(signal.SIGCONT) if how == signal.SIGSTOP else (servers[k].wait(), server(k))
    return round(ledger()["longest"] / 1e9, 2)


hosts = [f"127.0.0.1:{7400 + k}={'a' if k in DOMAIN else 'b'}" for k in range(SERVERS)]
oc("init", *hosts, "--coordinators", "127.0.0.1:7300,127.0.0.1:7301,127.0.0.1:7302", "--ram", "4MiB", check=True)
configure(threads=1, poll="0s", encryption="always", gather_above=0, gather_group=6)
for k in range(3):
    coordinator(k)
for k in range(SERVERS):
    server(k)
oc("status", "--wait", "60s", check=True), oc("volume", "create", "v", "--size", "1TiB", check=True)

FREEZE, KILL = signal.SIGSTOP, signal.SIGKILL
longest = [lose(*it) for it in [([GATHERER], FREEZE), ([GATHERER], KILL), ([SECOND], KILL), (DOMAIN, FREEZE)]]
await_gatherers()
verdict(
    max(longest) <= 2 and not ledger()["wrong"] and not dead(),
    f"the longest calls take {longest} s; {ledger()['wrong']} wrong answers, {len(dead())} processes died",
)
