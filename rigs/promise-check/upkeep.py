"""The episodes in which damage is repaired, or an operator changes the servers or the coordinators."""

import signal
import time
from contextlib import nullcontext

from cluster import Broken, address
from stage import Skip, Stage, episode

# ---- Damage to one server's disk


@episode(2.5, "G1", "G1")
def damage(stage: Stage) -> None:
    """Then another server loses its disk, which shows whether the repairs were made."""
    with stage.damaged(name := stage.server()):
        time.sleep(1)
    stage.cluster.settle()
    with stage.cluster.killed(other := stage.server(name)):
        stage.cluster.erase(other)


@episode(2.5, "G2")
def damage_and_change(stage: Stage) -> None:
    with stage.damaged(name := stage.server()):
        match stage.one_of("drain", "add", "restart", "restart the other", "replace"):
            case "drain" if len(stage.cluster.servers) > 2:
                stage.retire(stage.server())
            case "add" if len(stage.cluster.servers) < 5:
                stage.join()
            case "replace":
                stage.join("--replaces", (old := stage.server())[1:])
                stage.retire(old)
            case how:
                with stage.fault(
                    stage.one_of("kill", "freeze"), stage.server(name) if how == "restart the other" else name
                ):
                    time.sleep(stage.random.uniform(0, 2))


# ---- The operator's steps


@episode(2.5, "M1", "M1")
def add(stage: Stage) -> None:
    if len(stage.cluster.servers) > 4:
        raise Skip
    with stage.struck_meanwhile([*stage.cluster.servers, f"s{stage.next['s']}", stage.cluster.leader()]):
        stage.join()


@episode(3, "M1 M2", "M1")
def drain(stage: Stage) -> None:
    if len(stage.cluster.servers) < 3:
        raise Skip
    old = stage.server()
    with stage.struck_meanwhile([*stage.cluster.servers, stage.cluster.leader()]):
        if stage.one_of("for good", "for good", "taken back") == "for good":
            return stage.retire(old)
        stage.insist("drain", old[1:], promise="M1")
        time.sleep(stage.random.uniform(0, 2))
        stage.insist("add-server", f"{address(old)}={address(old)}", promise="M1")


@episode(2, "M1 M2", "M1")
def replace(stage: Stage) -> None:
    old, dead = stage.server(), stage.one_of("alive", "dead") == "dead"
    if dead:
        stage.cluster.stop(old)
    with stage.struck_meanwhile([stage.cluster.leader(), f"s{stage.next['s']}", *stage.cluster.servers * (not dead)]):
        stage.join("--replaces", old[1:])
        stage.retire(old)


@episode(4, "V7", "V7")
def stay_away(stage: Stage) -> None:
    if stage.settings["remirror_after"] != "3s" or len(stage.cluster.servers) < 3:
        raise Skip
    with stage.cluster.killed(name := stage.server()):
        time.sleep(3)
        stage.cluster.until("mirrored again", lambda status: status.get("healthy"), promise="V7")
        if stage.one_of("as it was", "empty") == "empty":
            stage.cluster.erase(name)


@episode(2.5, "M6", "M9", 2)
def move_coordinator(stage: Stage) -> None:
    stage.add_coordinators(1, "--replaces", (old := stage.one_of(*stage.cluster.coordinators))[1:])
    stage.stop_for_good(old)


@episode(3, "M6", "M9", 2)
def three_or_five(stage: Stage) -> None:
    if len(stage.cluster.coordinators) == 3:
        stage.add_coordinators(2)
        if stage.one_of("to five", "to five and back") == "to five":
            return
    stage.what += (old := stage.random.sample(stage.cluster.coordinators, 2))
    stage.insist("drain-coordinator", *(name[1:] for name in old), promise="M6")
    stage.stop_for_good(*old)


@episode(2, "", "V16")
def restart_coordinators(stage: Stage) -> None:
    """One at a time, even beside a dead one."""
    cluster = stage.cluster
    first, *others = stage.random.sample(cluster.coordinators, len(cluster.coordinators))
    with cluster.killed(first) if stage.one_of("all are up", "one is dead") == "one is dead" else nullcontext():
        for name in others:
            time.sleep(3.5)
            with cluster.killed(name, how=signal.SIGTERM):
                pass
        time.sleep(6)  # a longer wait than is allowed, if only the dead one's return ends it


@episode(4, "P1 S4 M5")
def awaited_server(stage: Stage) -> None:
    """The runbook's steps for `server-awaited`. A server loses its disk, before a power cut or in it."""
    cluster, lost = stage.cluster, stage.server()
    partner, words = stage.server(lost), ("declare-lost", lost[1:])
    cluster.erase(lost)
    time.sleep(stage.one_of(0, 2))
    with cluster.killed(*cluster.servers, *cluster.coordinators):
        pass
    if stage.one_of("down", "on an empty directory") != "down":
        cluster.start(lost)
    advice = f"`onecopy declare-lost {lost[1:]}`"
    cluster.until(
        f"asking for {advice}",
        lambda status: any(it["code"] == "server-awaited" and advice in str(it) for it in status.get("warnings", [])),
        promise="M5",
    )
    time.sleep(2)
    if not cluster.run("declare-lost", partner[1:], "--yes")[0]:
        raise Broken(f"M5: {partner} was declared lost, though it runs")
    plan = stage.insist(*words, "--dry-run", promise="M5")
    if plan["applied"] or plan["at_risk"] or not cluster.status()["shards"]["not_serving"]:
        stage.fail("M5", f"the dry run had an effect, or names a risk where partners have every write: {plan}")
    stage.insist(*words, "--yes", promise="M5")
    cluster.until("serving", lambda status: status and not status["shards"]["not_serving"], 10, "M5")
    stage.expect_whole("M5")
    cluster.start(lost)
    cluster.settle()
    with cluster.killed(partner):
        cluster.erase(partner)
        stage.expect_whole("M5")
    stage.counts["awaited servers declared lost"] += 1
