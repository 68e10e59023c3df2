"""The leading coordinator is killed in the middle of `upgrade finalize`, under load.

Run as `SCRIPT BINARY NEXT_BINARY`, with the build of `cargo xtask next`.
Steps: a new cluster is upgraded. The leader is killed once it has written the order to its log, which reaches
no follower, one or both. It is started again after the command has ended.
Must hold (docs/upgrades.md): a finalize that exits 0 has raised the version. One that "was held back has changed nothing", so every
process can go back to the previous release. One that got no answer can be run again. No block is lost or wrong.
With `control` nobody is killed.
"""

from storerig import *

BLOCKS, TRIALS = 1024, [(2, 0.01), (1, 0), (0, 0), (0, 0.001)]  # how many followers miss the order, and the delay
NEXT, IS_CONTROL = Path(sys.argv[2]).resolve(), sys.argv[-1] == "control"


def has_joined(cluster, name):
    status = cluster.status()
    states = {f"coordinator-{it['id']}": it["state"] for it in status.get("coordinators", [])}
    return (
        status.get("settled") and states.get(name, "follower") in ("follower", "leader") and "leader" in states.values()
    )


def restart(cluster, names, binary):
    cluster.binary = binary
    for name in names:
        cluster.stop(name, how=signal.SIGTERM)
        cluster.start(name)
        wait_for(lambda: not cluster.runs(name) or has_joined(cluster, name), 15)
    cluster.binary = BINARY


def upgrade(cluster):
    return cluster.status().get("upgrade") or {}


def drop_all_but_heartbeats(ports):
    """From now on these ports send no packet that is longer than the usual ones of the last second."""
    ports = f"tcp sport {{ {','.join(ports)} }}"
    sh(
        "nft",
        f"""table ip cut {{ set lengths {{ typeof meta length; flags dynamic; counter; }};
        chain input {{ type filter hook input priority 0; {ports} update @lengths {{ meta length }}; }}; }}""",
    )
    time.sleep(1)
    seen = re.findall(r"(\d+) counter packets (\d+)", sh("nft", "list set ip cut lengths").stdout)
    longest = max(int(length) for length, packets in seen if int(packets) > 2)
    sh("nft", f"add rule ip cut input {ports} meta length > {longest + 8} drop")


def holds(cut_off, delay):
    cluster = Cluster(2, threads=1, shards=16)
    cluster.boot()
    cluster.load("write", 0, BLOCKS)
    node = cluster.begin("mix", 0, BLOCKS, threads=2)
    restart(cluster, cluster.coordinators + cluster.servers, NEXT)
    wait_for(lambda: upgrade(cluster).get("held_back_by") == [], 10)
    before = upgrade(cluster)
    leader = next(f"coordinator-{it['id']}" for it in cluster.status()["coordinators"] if it["state"] == "leader")
    if missing := "".join(
        [name[-1] for name in cluster.coordinators if name != leader][: 0 if IS_CONTROL else cut_off]
    ):
        dialled = rf":(\d+) +127.0.0.1:730[{missing}] .*pid={cluster.processes[leader].pid},"
        drop_all_but_heartbeats(re.findall(dialled, sh("ss", "-tnp").stdout))

    def changed(name):
        return (DIR / name / "map.log").stat().st_mtime_ns

    times = {name: changed(name) for name in cluster.coordinators}
    CHILDREN.append(
        command := subprocess.Popen(
            [NEXT, "upgrade", "finalize"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
    )
    if not wait_for(lambda: changed(leader) != times[leader], 15, gap=0):
        sys.exit("set-up failed: the leader stored no order: " + command.communicate()[0])
    time.sleep(delay)
    if not IS_CONTROL:
        cluster.stop(leader)
    time.sleep(0.1)
    logs = sum(changed(name) != times[name] for name in cluster.coordinators)
    said = command.communicate()[0].splitlines()[0]
    sh("nft", "flush ruleset")
    print(f"killed after {delay} s, with {logs} logs written; it exits {command.returncode}: {said}")

    is_held_back = "is down" in said
    if is_held_back:
        restart(cluster, dict.fromkeys([leader, *cluster.processes]), BINARY)
    else:
        restart(cluster, [leader], NEXT)
        if command.returncode:
            wait_for(lambda: sh(NEXT, "upgrade", "finalize", check=False).returncode == 0, 10)
    stopped = [name for name in cluster.processes if not cluster.runs(name)]
    version, load, read = upgrade(cluster).get("version"), counts(node, signal.SIGTERM), cluster.load("read", 0, BLOCKS)
    print(
        f"  version {version}, {cluster.health()}, load {dict(load)}, read {dict(read)}",
        *map(cluster.last_words, stopped),
    )
    for name in stopped:
        restart(cluster, [name], NEXT)
        time.sleep(2)
        restart(cluster, [name], BINARY)
        print(
            f"  once {name} has run the next release again, the previous one",
            "starts" if cluster.runs(name) else "is still refused",
        )
    cluster.stop(*cluster.processes)
    sh("find", DIR, "-mindepth", 1, "-not", "-name", "store_load", "-delete")
    return (
        version == before["version" if is_held_back else "target"]
        and not stopped
        and not load["wrong"]
        and read == {"done": BLOCKS}
    )


failed = sum(not holds(*trial) for trial in TRIALS)
verdict(not failed, f"{failed} of {len(TRIALS)} interrupted finalizes broke a promise")
