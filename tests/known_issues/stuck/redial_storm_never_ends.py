"""A restarted server that hundreds of nodes dial finishes almost no handshake, and never rejoins.

Three servers have 8 lanes each, the default on a host with 8 cores. 500 nodes, each at an address of its own, make one call a
second. Server 1 is killed, and started again 2 s later. Every node now dials each of its lanes, up to four times a second.
The server accepts 16 connections for every 4 steps of a handshake, and past 512 each displaces an older one before that has
had its second step. Its partners and `status` are displaced too. At the end the nodes are frozen, as a control.

Must hold: the cluster is whole within 40 s, and stays so for 3 s. The 4,000 handshakes are a few seconds of work at most.
It needs three cores: the first for the cluster, and two for the nodes. More cores only let the nodes dial faster. NODES sets their number,
ALL=1 restarts every server, and FREEZE=1 only freezes server 1 for 5 s.
"""

from loaded import *

BLOCKS, NODES, PATIENCE = 4000, knob("NODES", 500), knob("PATIENCE", 40)
cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores[:1])
boot(3, threads=knob("LANES", 8) or None)
fill(BLOCKS)
via, own_address, nodes = (
    ["taskset", "-c", ",".join(map(str, cores[1:]))],
    compile_c("own_address.c", "-shared", "-fPIC"),
    [],
)
for k in range(NODES):
    nodes.append(
        load(
            via,
            BLOCKS=BLOCKS,
            RATE=1,
            WRITES=0.2,
            CACHE=1 << 18,
            SECONDS=1000,
            LD_PRELOAD=own_address,
            SOURCE=f"127.1.{k // 200}.{k % 200 + 1}",
        )
    )
    time.sleep(0.02)
time.sleep(8)
if settle(30) is None:
    sys.exit("set-up failed: " + health())


def dials():
    names, counts = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
    return int(counts[names.index("PassiveOpens")])


print(f"before: {health()}, {descriptors(servers[1])} descriptors in server 1")
chosen = sorted(servers) if knob("ALL", 0) else [1]
before = dials()
if knob("FREEZE", 0):
    servers[1].send_signal(signal.SIGSTOP), time.sleep(5), servers[1].send_signal(signal.SIGCONT)
else:
    stop(*[servers[k] for k in chosen]), time.sleep(2), [server(k) for k in chosen]
start, took, since = time.monotonic(), None, None
while took is None and (now := time.monotonic() - start) < PATIENCE + (since is not None) * 5:
    since = (now if since is None else since) if status().get("settled") else None
    took = round(since, 1) if since is not None and now > since + 3 else None
    time.sleep(0.3)
print(
    f"after {dials() - before} dials: {health()}, {descriptors(servers[1])} descriptors in server 1, {ledger()['failed']} failed calls, {ledger()['wrong']} wrong answers"
)
if took is None:
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    print(f"with the nodes frozen, it was whole after {settle(20)} s")
verdict(
    took is not None and not ledger()["wrong"],
    f"with {NODES} nodes, the cluster was "
    + (f"not whole after {PATIENCE} s" if took is None else f"whole after {took} s"),
)
