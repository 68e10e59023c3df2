"""The episodes in which damage is repaired, or an operator changes the servers or the coordinators."""

import time

from cluster import address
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


# ---- The round
