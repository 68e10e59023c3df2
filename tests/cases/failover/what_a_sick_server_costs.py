"""Times `bench`'s Larkspur load while one server has each of the faults that are named, on hosts that are namespaces.

    PYTHONPATH=tests/cases/lib python3 THIS BINARY calm kill freeze cut distant lossy

The server shares its host with no coordinator, or with the leading one if the fault ends in `+leader`.
It needs `libonecopy.so` beside the binary. Must hold: no call fails, or takes over 5 s."""

from hosts import *

SERVERS, NODES, RATE, SECS, DELAY_MS, LOSS = (
    int(os.environ.get(name, usual))
    for name, usual in {"SERVERS": 4, "NODES": 3, "RATE": 1200, "SECS": 8, "DELAY_MS": 450, "LOSS": 33}.items()
)
# Links must have been punctual for a while, as they are in a cluster that has long been running.
WARMUP = 7


def strike(rig, fault, victim):
    host = f"s{victim}"
    ends = [f"ip {end} {rig.ip(host)}" for end in ("saddr", "daddr")]
    {
        "calm": lambda: None,
        "kill": rig.srv[victim].kill,
        "freeze": lambda: rig.srv[victim].send_signal(signal.SIGSTOP),
        "cut": lambda: rig.drop(*ends),
        "distant": lambda: rig.delay(host, DELAY_MS),
        "lossy": lambda: rig.drop(*(f"{end} numgen random mod 100 < {LOSS}" for end in ends)),
    }[fault]()


def measure(name):
    rig = Rig(SERVERS, 1, hosts=True, ram=os.environ.get("RAM", "4MiB"), poll="0s")
    fault, _, beside = name.partition("+")
    leader = next(row["id"] for row in rig.ask("status")["coordinators"] if row["leader"])
    victim = leader if beside else SERVERS - 1
    flags = (
        f"--nodes {NODES} --rate {RATE} --warmup {WARMUP}s --duration {SECS}s --apart-from {victim} --no-audit --json"
    )
    bench = rig.spawn("n0", BIN, "bench", "--workload", "larkspur", *flags.split(), log="bench")
    # The fill before the warm-up reads nothing.
    while bench.poll() is None and not rig.ask("status")["servers"][0].get("flash_reads"):
        time.sleep(0.1)
    time.sleep(WARMUP + 1)
    strike(rig, fault, victim)
    report = rig.done(bench)
    waits = report["latency_us"]
    read, write = (waits[kind]["max"] / 1e6 for kind in ("all_reads", "write"))
    others = waits["other_shards"]["p99"] / 1e3
    print(f"{name}: longest read {read:.2f} s, write {write:.2f} s; other shards' p99 {others:.2f} ms", flush=True)
    rig.close()
    return bench.returncode == 0 and max(read, write) <= 5


held = {name: True for name in sys.argv[2:]}
for name in sys.argv[2:]:
    held[name] &= measure(name)
verdict(all(held.values()), f"failed: {[name for name, has_held in held.items() if not has_held]}")
