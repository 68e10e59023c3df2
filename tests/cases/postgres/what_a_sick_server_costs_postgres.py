"""Times `pgbench` at 100 transactions a second while one of four servers has each of the faults that are named.

    PYTHONPATH=tests/cases/lib python3 THIS BINARY PG_PREFIX calm kill freeze cut

A transaction's time counts from when it was sent. Must hold: none fails, or takes over 5 s."""

from site_ import *

import glob

# The hosts share one loopback, so the victim's connections are known by its group.
GROUP = 4242
FAULTS = {
    "calm": lambda: None,
    "kill": lambda: SERVERS[3].kill(),
    "freeze": lambda: SERVERS[3].send_signal(signal.SIGSTOP),
    "cut": lambda: nft("add rule inet faults out ct mark 1 drop"),
}
# Links must have been punctual for a while, as they are in a cluster that has long been running.
WARMUP = 7


def nft(commands):
    subprocess.run(["nft", commands], check=True)


def restart_victim():
    stop(SERVERS[3], how=signal.SIGKILL)
    nft(f"flush chain inet faults out; add rule inet faults out meta skgid {GROUP} ct mark set 1")
    SERVERS[3] = start("server", 3, group=GROUP)
    oc("status", "--wait", "60s", check=True)


nft("add table inet faults; add chain inet faults out { type filter hook output priority 0; }")
cluster(4)
oc("volume", "create", "pg", "--size", "100GiB", check=True)
pg = Postgres("data", volume="pg").start()
must("pgbench", "-p", pg.port, "--initialize", "--scale", 4)
longest = []
for turn, fault in enumerate(sys.argv[3:]):
    restart_victim()
    flags = f"-n -p {pg.port} -c 4 --rate 100 -T {WARMUP + 5} --log --log-prefix turn{turn}"
    load = spawn("pgbench", "pgbench", *flags.split(), **nobody())
    time.sleep(WARMUP)
    FAULTS[fault]()
    if load.wait():
        verdict(False, last_words("pgbench", 3))
    rows = [line.split() for path in glob.glob(f"turn{turn}.*") for line in open(path)]
    longest.append(max(int(row[2]) - int(row[6]) for row in rows) / 1e6)
    print(f"{fault}: the longest of {len(rows)} transactions took {longest[-1]:.2f} s")
    assert (status()["verdict"] == "healthy") == (fault == "calm"), "set-up failed: the fault did not show"
verdict(max(longest) <= 5, f"the longest of all took {max(longest):.2f} s")
