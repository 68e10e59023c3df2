"""The episodes in which processes, links or whole disks fail."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext

import record
from cluster import address
from record import HOT_BLOCKS
from stage import DOOMED, LONG, NODES, SWEEPER, Skip, Stage, episode

# ---- No fault


@episode(3, "", "U3")
def calm(stage: Stage) -> None:
    time.sleep(1.5)
    for block in HOT_BLOCKS:
        code, answer, message = stage.cluster.run("where", "main", block, quiet=True)
        stage.counts["answers of where"] += 1
        if len(answer.get("copies", [])) > 1:
            stage.fail("P4", f"where main {block} exits {code}: {answer} {message}")
    stage.audit()


@episode(1, "P5 F1 F2", "V6")
def storm(stage: Stage) -> None:
    before = stage.total("failovers")
    stage.load("flat out", "hot and flat out")
    time.sleep(1.5)
    stage.audit()
    stage.load("usual")
    if stage.total("failovers") > before:
        stage.fail("V6", "a failover under load alone")


# ---- One server fails


@episode(4, "P1 P2", "P6")
def kill(stage: Stage) -> None:
    with stage.cluster.killed(name := stage.server()):
        stage.cluster.copy_disk(name, f"{name}.old")
        stage.hold()


@episode(2, "P1 P2", "P6")
def kill_again_and_again(stage: Stage) -> None:
    name = stage.server()
    for _ in range(stage.random.randint(2, 6)):
        with stage.cluster.killed(name):
            time.sleep(stage.random.choice([0, 0, 0.3]))
        time.sleep(stage.random.uniform(0, 1.2))


@episode(4, "P2 F3", "P6")
def freeze(stage: Stage) -> None:
    with stage.cluster.frozen(stage.server()):
        stage.hold()


@episode(5, "P2 F3", "P6")
def cut(stage: Stage) -> None:
    with stage.cluster.cut(stage.server(), ways=stage.one_of("in out", "in", "out")):
        stage.hold()


@episode(3, "P2 F3", "P6")
def cut_with_a_node(stage: Stage) -> None:
    """The old primary keeps a node, which must stop believing it."""
    name, node = stage.server(), stage.victim_node(("n1", "n2", "n3", "n5"))
    others = [other for other in stage.cluster.hosts | {SWEEPER} if other not in (name, node)]
    with stage.cluster.cut(name, *others), stage.cluster.cut(node, *others):
        stage.hold()


@episode(0, "P2 F3", "P6")
def away_for_a_minute(stage: Stage) -> None:
    with stage.fault(stage.one_of("freeze", "cut"), stage.server()):
        stage.hold(60)


@episode(3, "P1 P2 S4 M4", "P6")
def old_disk(stage: Stage) -> None:
    with stage.cluster.killed(name := stage.server()):
        if not (stage.cluster.data / f"{name}.old").exists():
            stage.cluster.copy_disk(name, f"{name}.old")
            stage.cluster.start(name)
            time.sleep(1)
            stage.cluster.settle()
            stage.cluster.stop(name)
        stage.cluster.copy_disk(f"{name}.old", name)
        stage.hold(stage.random.choice([0, 1.5]))


@episode(3, "P1 P2 S4 M4", "P6")
def empty_disk(stage: Stage) -> None:
    with stage.cluster.killed(name := stage.server()):
        stage.cluster.erase(name)
        stage.hold(stage.random.choice([0, 1.5]))


@episode(5, "P1 P2 S10", "P6")
def missed_writes(stage: Stage) -> None:
    """A server misses some writes, perhaps again while it catches up. Then its partner's disk is lost, so every block
    that they share is read from it."""
    cluster, name = stage.cluster, stage.server()
    for _ in range(stage.one_of(1, 1, 2, 3)):
        with stage.fault(stage.one_of("kill", "kill", "term", "freeze", "mute", "deaf"), name):
            time.sleep(stage.random.uniform(0.8, 2))
        time.sleep(stage.random.uniform(0.1, 1))
    cluster.settle()
    stage.audit()
    cluster.settle()  # as between episodes
    with cluster.killed(other := stage.server(name)):
        cluster.erase(other)
        stage.sweep(LAST_VOLUME=1)


@episode(3, "V3 M3", "V3")
def restart(stage: Stage) -> None:
    stage.insist("ok-to-stop", (name := stage.server())[1:])
    with stage.cluster.killed(name, how=signal.SIGTERM):
        stage.hold(stage.random.choice([0, 1.5]))


@episode(4, "F4")
def warming(stage: Stage) -> None:
    """Audits follow each other from the moment that one server, or each, starts again."""
    cluster = stage.cluster
    names = [stage.server()] if stage.one_of("one", "all") == "one" else cluster.servers
    time.sleep(1.5)  # for a list of what RAM holds to be saved
    with cluster.killed(*names, how=signal.Signals[stage.one_of("SIGKILL", "SIGTERM")]):
        time.sleep(stage.one_of(0, 1.5))
    until = time.monotonic() + 3
    while time.monotonic() < until:
        stage.audit(after_restart=True)
        stage.counts["audits just after a restart"] += 1


@episode(3, "P2", "V5")
def hung_thread(stage: Stage) -> None:
    with stage.cluster.thread_frozen(stage.server(), stage.one_of("lane", "lane", "store-write")):
        stage.hold()


@episode(5, "P1 P2 S2", "P6")
def half_done(stage: Stage) -> None:
    """A server fails just after it has been kept from finishing its writes, so that many are on one disk, or
    unanswered."""
    cluster = stage.cluster
    stage.load("usual", "hot", "flat out", "hot and flat out")
    for _ in range(3):
        name = stage.server()
        other, how = (
            stage.server(name),
            stage.one_of("no replies", "no records", "no word from the mirror", "late", "mirror frozen", "disk frozen"),
        )
        with ExitStack() as afterwards:
            with (
                cluster.cut(name, "n", ways="out")
                if how == "no replies"
                else cluster.cut(name, "s", ways="out")
                if how == "no records"
                else cluster.cut(name, "s", ways="in")
                if how == "no word from the mirror"
                else cluster.delayed(name, 150, 0)
                if how == "late"
                else cluster.frozen(other)
                if how == "mirror frozen"
                else cluster.thread_frozen(other, "store-write")
            ):
                time.sleep(stage.random.uniform(0.02, 0.3))
                afterwards.enter_context(stage.fault(stage.one_of("kill", "kill", "freeze"), name))
                time.sleep(0.2 * (how == "late"))
            time.sleep(stage.random.choice([0, 0.3, 1.2]))
        cluster.settle()
    stage.load("usual")


@episode(4, "P2", "V5")
def failing_disk(stage: Stage) -> None:
    if not stage.cluster.obeys_faults:
        raise Skip
    with stage.cluster.sick_disk(stage.server(), stage.one_of("hang", "fail-sync", "fail-reads 10", "fail-reads 100")):
        stage.hold()


@episode(3, "S6")
def full_disk(stage: Stage) -> None:
    """It fills and empties many times, so that writes fail in the middle of a node's chain of them."""
    if not stage.cluster.obeys_faults:
        raise Skip
    stage.errors.append(record.DISK_FULL)
    stage.load("usual", "hot", "hot and flat out")
    for name in [stage.server()] * 10:
        with stage.cluster.sick_disk(name, "full"):
            time.sleep(stage.random.uniform(0, 0.4))
        time.sleep(stage.random.uniform(0, 0.4))
    stage.load("usual")


@episode(3, "P2", "V1")
def with_the_leader(stage: Stage) -> None:
    with (
        stage.fault(stage.one_of("kill", "freeze", "cut"), stage.cluster.leader()),
        stage.fault(stage.one_of("kill", "freeze", "cut"), stage.server()),
    ):
        stage.hold()


@episode(1.5, "P2", "V1")
def partner_cut_from_the_leader(stage: Stage) -> None:
    with stage.cluster.cut(name := stage.server(), stage.cluster.leader()):
        time.sleep(stage.one_of(0, 3))
        with stage.cluster.killed(stage.server(name)):
            stage.hold(LONG)


@episode(1, "", "V1")
def cut_from_the_leader(stage: Stage) -> None:
    with stage.cluster.cut(stage.server(), stage.one_of(stage.cluster.leader(), "c")):
        stage.hold()


# ---- One server's link is bad


@episode(5, "P2 F3", "V9")
def half_cut(stage: Stage) -> None:
    name = stage.server()
    others = stage.one_of(
        ["s"],
        ["n"],
        ["s", "c"],
        ["n", "c"],
        ["s", "n"],
        [stage.random.choice([s for s in stage.cluster.servers if s != name])],
    )
    with stage.cluster.cut(name, *others, ways=stage.one_of("in out", "in", "out")):
        stage.hold()


@episode(3, "P2 F1", "V9")
def slow_server(stage: Stage) -> None:
    with stage.cluster.delayed(
        stage.server(), *stage.one_of((5, 5), (30, 30), (200, 0), (0, 200), (300, 300), (700, 0), (0, 700))
    ):
        stage.hold(LONG)


@episode(2, "P2 F1", "V9")
def lossy_server(stage: Stage) -> None:
    with stage.cluster.cut(stage.server(), percent=stage.one_of(2, 10, 20, 40)):
        stage.hold(LONG)


@episode(1.5, "P2 P5 F1", "V9")
def narrow_server(stage: Stage) -> None:
    with stage.cluster.narrowed(stage.server(), stage.one_of("1mbit", "5mbit", "50mbit")):
        stage.hold(LONG)


@episode(3, "P2 F3", "V9")
def blinking_server(stage: Stage) -> None:
    name, how, until = stage.server(), stage.one_of("freeze", "cut", "deaf", "mute"), time.monotonic() + LONG
    while time.monotonic() < until:
        with stage.fault(how, name):
            time.sleep(stage.random.uniform(0.4, 1.6))
        time.sleep(stage.random.uniform(0.02, 0.8))


# ---- Several fail


@episode(3, "P1 P2 S1")
def survivor_fails(stage: Stage) -> None:
    """The second fails just as the first comes back, or before."""
    first = stage.server()
    with ExitStack() as later:
        with stage.fault(stage.one_of("kill", "kill", "freeze", "cut"), first):
            stage.hold(stage.random.uniform(0, 2.5))
            if early := stage.one_of(True, False):
                later.enter_context(stage.fault(stage.one_of("kill", "kill", "freeze", "cut"), stage.server(first)))
        time.sleep(stage.random.uniform(0, 0.8))
        if not early:
            later.enter_context(stage.fault(stage.one_of("kill", "kill", "freeze", "cut"), stage.server(first)))
        stage.hold(stage.random.uniform(0, 3))


@episode(1.5, "S5")
def last_disk_set_back(stage: Stage) -> None:
    """The only current disk gives way to an old or empty one, which must serve nothing old. Then it comes back."""
    cluster, first = stage.cluster, stage.server()
    second = stage.server(first)
    stage.errors += [record.CORRUPT, record.REFUSED]
    with cluster.killed(first):
        time.sleep(1.5)
        with cluster.frozen(second):
            time.sleep(0.05)
            cluster.copy_disk(second, f"{second}.old")
        time.sleep(stage.one_of(0.1, 1.5))
        cluster.stop(second)
        cluster.copy_disk(second, "true")
        cluster.copy_disk(f"{second}.old", second) if stage.one_of("old", "empty") == "old" else cluster.erase(second)
        cluster.start(second)
    time.sleep(4)
    with cluster.killed(second):
        time.sleep(1.5)
        cluster.copy_disk("true", second)


@episode(1.5, "S1 P1")
def blackout(stage: Stage) -> None:
    with stage.cluster.killed(*stage.cluster.servers, *stage.cluster.coordinators * stage.one_of(0, 1)):
        stage.hold(stage.random.uniform(0, 2))


@episode(3, "P1 P2 S1 S4 V8")
def blackout_and_lost_disks(stage: Stage) -> None:
    """One server fails first, and soon all else. It and one coordinator then start on old or empty disks.
    An empty one needs the operator's word, as it cannot show that the coordinators are no backup."""
    cluster, first = stage.cluster, stage.server()
    with ExitStack() as stack:
        stack.enter_context(cluster.killed(first))
        time.sleep(stage.one_of(0, 0, 0.01, 0.1, 1.5))
        stack.enter_context(cluster.killed(*cluster.servers, *cluster.coordinators))
        stage.swap_disk(first)
        is_empty = not (cluster.data / first / "map.seen").exists()
        stage.swap_disk(stage.one_of(*cluster.coordinators))
        for name in stage.random.sample(everyone := cluster.servers + cluster.coordinators, len(everyone)):
            cluster.start(name)
            time.sleep(stage.random.choice([0, 0, 0, 0.5]))
    if is_empty:
        await_advice_to_declare_lost(stage, first)
        declare_lost(stage, first)


@episode(4, "P1 S4 V17", "V17")
def cold_start_short_of_a_disk(stage: Stage) -> None:
    """Everything restarts but one server, which is down or has an empty directory. Its shards must wait until it is
    back on its own disk, or is declared lost."""
    cluster, name = stage.cluster, stage.server()
    blocks = tuple(block for block in HOT_BLOCKS if name in stage.pair_of(block))
    if not blocks:
        raise Skip
    cluster.stop(*cluster.servers, *cluster.coordinators)
    start = time.monotonic_ns()
    cluster.copy_disk(name, "true")
    if is_empty := stage.one_of("empty", "empty", "down") == "empty":
        cluster.erase(name)
    for other in stage.random.sample(everyone := cluster.servers + cluster.coordinators, len(everyone)):
        if is_empty or other != name:
            cluster.start(other)
    await_advice_to_declare_lost(stage, name)
    time.sleep(stage.one_of(1, 3, LONG))
    stage.outage = record.Outage(start, time.monotonic_ns(), (), blocks, "V17")
    if stage.one_of("declared lost", "declared lost", "back") == "back":
        with cluster.killed(name):
            cluster.copy_disk("true", name)
    else:
        declare_lost(stage, name)  # it first listens for the server, for up to 4 s
        stage.outage = stage.outage._replace(command_end=time.monotonic_ns())


def await_advice_to_declare_lost(stage: Stage, name: str) -> None:
    advice = f"`onecopy declare-lost {name[1:]}`"
    stage.cluster.until(f"asking for {advice}", lambda status: advice in str(status.get("warnings")), promise="V17")


def declare_lost(stage: Stage, name: str) -> None:
    stage.cluster.until("rid of it", lambda _: stage.cluster.run("declare-lost", name[1:], "--yes")[0] == 0)


@episode(3, "P1 P2 S4", "P6")
def disk_after_disk(stage: Stage) -> None:
    """One server gets another disk again and again, also in the middle of a resync, and also before anyone sees it
    go."""
    name = stage.server()
    for _ in range(stage.random.randint(2, 6)):
        with stage.cluster.cut(name) if stage.one_of("seen", "unseen") == "unseen" else nullcontext():
            with stage.cluster.killed(name):
                stage.swap_disk(name)
            time.sleep(0.1)
        time.sleep(stage.random.uniform(0.3, 2))


@episode(5, "S1")
def many(stage: Stage) -> None:
    def strike(how: str, name: str, delay: float, length: float) -> None:
        time.sleep(delay)
        with stage.fault(how, name):
            time.sleep(length)

    names = stage.random.sample(stage.cluster.servers, stage.random.randint(2, len(stage.cluster.servers)))
    names += stage.random.sample(stage.cluster.coordinators + ["n1", "n2", "n5", "n6"], stage.random.randint(0, 3))
    plan = [
        (
            stage.random.choice(
                ["freeze", "cut", "deaf", "mute"] + ["kill", "kill", "kill", "term"] * (name[0] != "n")
            ),
            name,
            stage.random.uniform(0, 3),
            stage.random.uniform(0, 3),
        )
        for name in names
    ]
    stage.what += [f"{how} {name}" for how, name, *_ in plan]
    with ThreadPoolExecutor(len(plan)) as pool:
        for task in [pool.submit(strike, *step) for step in plan]:
            task.result()


@episode(4, "S1")
def turmoil(stage: Stage) -> None:
    """Short faults of every kind, up to three at a time and with no rest. No disk is lost. Shards may move, and one
    disk may be damaged."""
    cluster, until = stage.cluster, time.monotonic() + 12
    busy: set[str] = set()

    def faults(dice: random.Random) -> None:
        while time.monotonic() < until:
            with cluster.lock:
                name = dice.choice(
                    [name for name in cluster.servers * 4 + cluster.coordinators + [*NODES][:6] if name not in busy]
                )
                everyone = (
                    name[0] == "c" and dice.random() < 0.4 and busy.isdisjoint(cluster.coordinators)
                )  # begins an epoch
                busy.update(names := cluster.coordinators if everyone else [name])
            others = dice.sample(
                [other for other in ["s", "c", "n", *cluster.servers, *NODES] if other != name], dice.randint(1, 4)
            )
            options = [
                lambda: cluster.frozen(name),
                lambda: cluster.cut(name, ways=dice.choice(["in", "out", "in out"])),
                lambda: cluster.cut(name, *others, ways=dice.choice(["in", "out", "in out"])),
                lambda: cluster.delayed(name, dice.choice([0, 30, 300, 900]), dice.choice([0, 30, 300, 900])),
            ]
            options += [lambda: cluster.killed(name)] * 2 * (name[0] != "n")
            options += [lambda: cluster.thread_frozen(name, "lane|store-write|map-link|bookmark")] * (name[0] == "s")
            if name[0] == "s" and cluster.obeys_faults and (cluster.data / name).exists():
                options += [
                    lambda: cluster.sick_disk(
                        name, dice.choice(["hang", "fail-sync", "full", "full", "fail-reads 20", "fail-reads 100"])
                    )
                ] * 2
                stage.errors += [record.DISK_FULL, record.CORRUPT]
            with cluster.killed(*names) if everyone else dice.choice(options)():
                time.sleep(dice.choice([dice.uniform(0, 0.3), dice.uniform(0.6, 1.5), dice.uniform(1.5, 3)]))
            busy.difference_update(names)
            time.sleep(dice.choice([0, dice.uniform(0, 1), dice.uniform(0, 3)]))

    old, moves = stage.server(), stage.one_of("no moves", "moves") == "moves"
    with (
        stage.damaged(stage.server()) if stage.one_of("no damage", "no damage", "damage") == "damage" else nullcontext()
    ):
        if drains := moves and len(cluster.servers) > 3:
            stage.insist("drain", old[1:], promise="M1")
        elif moves:
            stage.join()
            time.sleep(0.3)
        stage.load("usual", "usual", "usual", "hot", "flat out", "hot and flat out", "deep queues")
        with ThreadPoolExecutor(3) as pool:
            for task in [
                pool.submit(faults, random.Random(stage.random.random())) for _ in range(stage.one_of(1, 2, 3))
            ]:
                task.result()
        stage.load("usual")
        if drains:
            stage.insist("add-server", f"{address(old)}={address(old)}", promise="M1")


@episode(2, "S2")
def deep_queues(stage: Stage) -> None:
    """The shard that they all write is held up, so that it turns writes away, and then loses a server."""
    pair = stage.pair_of(80) or [stage.server()]
    stage.load("deep queues")
    for _ in range(3):
        with stage.fault(stage.one_of("freeze", "deaf", "mute"), stage.one_of(*pair)):
            time.sleep(stage.random.uniform(0.1, 0.6))
        with stage.fault(stage.one_of("kill", "freeze", "term"), stage.one_of(*pair)):
            time.sleep(stage.random.uniform(0, 1.5))
        stage.cluster.settle()
    stage.load("usual")
    time.sleep(2)


# ---- Coordinators


@episode(5, "V2", "V2")
def no_majority(stage: Stage) -> None:
    cluster, count = stage.cluster, len(stage.cluster.coordinators)
    how, names = (
        stage.one_of("kill", "freeze", "cut"),
        stage.random.sample(cluster.coordinators, stage.one_of(count, count // 2 + 1)),
    )
    with ExitStack() as faults:
        for fault in [cluster.killed(*names)] if how == "kill" else [stage.fault(how, name) for name in names]:
            faults.enter_context(fault)
        stage.hold_outage()


@episode(5, "V11", "V11")
def pair_cut_off(stage: Stage) -> None:
    """Both servers of a shard reach only each other, and either every node or one that reaches nobody else."""
    cluster, pairs = stage.cluster, {block: stage.pair_of(block) for block in HOT_BLOCKS}
    pair = stage.one_of(*pairs.values())
    if len(pair) < 2:
        raise Skip
    nodes = (
        [stage.victim_node(("n1", "n2", "n3", "n5", "n6"))]
        if stage.one_of("with a node", "with all nodes") == "with a node"
        else []
    )
    others = set(cluster.hosts if nodes else cluster.servers + cluster.coordinators) - {*pair, *nodes}
    with cluster.dropped(
        *(ends for inside in pair + nodes for outside in others for ends in ((inside, outside), (outside, inside)))
    ):
        stage.hold_outage(tuple(stage.hit), () if nodes else tuple(block for block in pairs if pairs[block] == pair))


@episode(5, "V10 V12", "V12", 2)
def one_coordinator(stage: Stage) -> None:
    time.sleep(0.5)  # for the reader to show what it has cached
    name = stage.coordinator()
    with stage.fault(stage.one_of("kill", "kill", "term", "freeze", "cut", "deaf", "mute"), name):
        time.sleep(stage.one_of(0, 0.5, 3))
    time.sleep(2)  # a lease that its return fails to renew must run out within the episode


@episode(5, "V10 V12", "V12", 2)
def slow_coordinator(stage: Stage) -> None:
    time.sleep(0.5)
    with stage.slowed(stage.coordinator()):
        time.sleep(3)
    time.sleep(2)  # both as in one_coordinator


@episode(3, "V18")
def narrow_coordinators(stage: Stage) -> None:
    """Every coordinator's link is full, and a server may fail meanwhile."""
    rate = stage.one_of("200kbit", "500kbit", "2mbit")
    stage.load("usual", "flat out")
    with ExitStack() as faults:
        for name in stage.cluster.coordinators:
            faults.enter_context(stage.cluster.narrowed(name, rate))
        time.sleep(3)
        if (how := stage.one_of("no fault", "kill", "freeze", "cut")) != "no fault":
            faults.enter_context(stage.fault(how, stage.server()))
        time.sleep(4)
    stage.load("usual")


@episode(9, "P1 S5 S9")
def pairs_set_back(stage: Stage) -> None:
    """One coordinator misses writes that every server's disk then loses, and another may lose its own disk.
    Nothing old may be served until the true disks are back."""
    cluster, lagging = stage.cluster, stage.coordinator()
    stage.errors += [record.CORRUPT, record.REFUSED]
    with ExitStack() as restart:
        with stage.fault(stage.one_of("kill", "freeze", "cut"), lagging):
            with cluster.frozen(*cluster.servers):
                time.sleep(0.05)
                for name in cluster.servers:
                    cluster.copy_disk(name, f"{name}.old")
            time.sleep(4)
            stage.write_every_shard()  # one that nobody wrote meanwhile would go on from its old disks
            restart.enter_context(cluster.killed(*cluster.servers, *cluster.coordinators))
        for name in cluster.servers:
            cluster.copy_disk(name, f"{name}.true")
            cluster.copy_disk(f"{name}.old", name)
        if stage.one_of("two know", "one knows") == "one knows":
            stage.swap_disk(stage.one_of(*(name for name in cluster.coordinators if name != lagging)))
    time.sleep(5)
    states = [row["state"] for row in cluster.status().get("servers", [])]
    cluster.note(f"the servers are {states}")
    stage.counts["servers that knew themselves behind"] += states.count("behind")
    with cluster.killed(*cluster.servers):
        for name in cluster.servers:
            cluster.erase(name)
            (cluster.data / f"{name}.true").rename(cluster.data / name)
    cluster.settle()
    stage.insist("volume", "delete", "stripes", "--yes", done="no volume")


@episode(1, "V8 V10 V12", "V8")
def coordinator_disk(stage: Stage) -> None:
    with stage.cluster.killed(name := stage.cluster.leader()):
        if (stage.cluster.data / f"{name}.old").exists():
            stage.cluster.copy_disk(f"{name}.old", name)
        else:
            stage.cluster.copy_disk(name, f"{name}.old")
            stage.cluster.erase(name)
    time.sleep(2)  # as in one_coordinator


# ---- Nodes


@episode(3, "F1", "L4", 2.5)
def node_fails(stage: Stage) -> None:
    name, how = stage.victim_node(), stage.one_of("kill", "freeze", "cut", "deaf", "mute")
    if how == "kill":
        stage.kill_node_now(name)
        stage.node(name, NODES[name])
        stage.hit.append(stage.numbers[name])
    with nullcontext() if how == "kill" else stage.fault(how, name):
        stage.hold(stage.random.uniform(0.5, 4))


@episode(3, "F1 F2")
def sick_node(stage: Stage) -> None:
    cluster, name, how = (
        stage.cluster,
        stage.victim_node(),
        stage.one_of("slow", "slow", "lossy", "narrow", "from a server", "from the coordinators"),
    )
    with (
        cluster.delayed(name, *stage.one_of((20, 20), (150, 0), (0, 150), (450, 0), (0, 450)))
        if how == "slow"
        else cluster.cut(name, percent=20)
        if how == "lossy"
        else cluster.narrowed(name, "5mbit")
        if how == "narrow"
        else cluster.cut(name, stage.server() if how == "from a server" else "c")
    ):
        time.sleep(1.5)
        with stage.fault("kill", stage.server()) if stage.one_of("alone", "and a kill") != "alone" else nullcontext():
            time.sleep(2)


@episode(3, "M10")
def calls_time_out(stage: Stage) -> None:
    """A node is too far away for calls of 510 ms. Nothing else is wrong, so only its word can tell `status`."""
    timeout = 510_000  # the other nodes' are too short to count
    stage.node(DOOMED, "pool", LONGEST_HASTE=timeout)
    time.sleep(1)
    with stage.cluster.delayed(DOOMED, *stage.one_of((275, 275), (550, 0), (0, 550))):
        time.sleep(4)
        asked, status, answered = time.monotonic_ns(), stage.cluster.status(), time.monotonic_ns()
    stage.kill_node_now(DOOMED)
    time.sleep(1.5)  # for its lease to end
    timeouts = [
        call
        for call in record.load(stage.home / f"{stage.numbers[DOOMED]}.calls")
        if call.volume <= record.COLD
        and call.kind not in (record.UPDATE, record.DECLINE)  # a wait for a turn does not count
        and call.status in (record.UNAVAILABLE, record.OUTCOME_UNKNOWN)
        and call.end - call.start >= 1000 * call.timeout == 1000 * timeout
        and answered - 5 * record.SECOND < call.end < asked - record.SECOND
    ]
    stage.counts["statuses after a timeout"] += bool(timeouts)
    if timeouts and (status["healthy"] or all(it["code"] != "calls-time-out" for it in status["warnings"])):
        stage.fail("M10", f"{status['verdict']}, with {status['warnings']}, after {len(timeouts)} like {timeouts[-1]}")


@episode(5, "")
def killed_in_flight(stage: Stage) -> None:
    """A node dies while its writes are on the way. Standbys, and a new node, then read and write the same blocks."""
    cluster, how = stage.cluster, stage.one_of("delay", "delay", "mute", "frozen servers", "slow mirror")
    stage.node(DOOMED, "doomed")
    deadline = time.monotonic() + 15
    while not stage.says(DOOMED, "writing") and time.monotonic() < deadline:
        time.sleep(0.05)
    pause = stage.one_of(0.1, 0.3, 0.6)
    with (
        cluster.delayed(DOOMED, 1000 * pause, 0)
        if how == "delay"
        else cluster.delayed(stage.server(), 0, 1000 * pause)
        if how == "slow mirror"
        else nullcontext()
    ):
        with (
            cluster.cut(DOOMED, ways="out")
            if how == "mute"
            else cluster.frozen(*cluster.servers)
            if how == "frozen servers"
            else nullcontext()
        ):
            time.sleep(pause + stage.random.choice([0, 1]) * (how == "delay"))
            stage.kill_node_now(DOOMED)
            stage.node(SWEEPER, "sweep", LAST_VOLUME=0)
            time.sleep(stage.random.choice([0.02, 0.1]))
        with (
            stage.fault("kill", stage.server())
            if stage.one_of("alone", "alone", "and a kill") != "alone"
            else nullcontext()
        ):
            time.sleep(1.5)
