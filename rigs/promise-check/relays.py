"""The episodes in which a node is cut from a server, and reaches it through another."""

import re
import time
from contextlib import AbstractContextManager

from stage import LONG, NODES, Stage, episode

SHARING_NODES = ("n1", "n2", "n3", "n4", "n5")


def cut_from(stage: Stage, node: str, server: str) -> AbstractContextManager:
    over = 1000 * (stage.one_of("all packets", "all packets", "large packets") == "large packets")
    return stage.cluster.cut(node, server, ways=stage.one_of("in out", "in", "out"), over=over)


def relay_to(stage: Stage, server: str) -> str | None:
    """Waits for `status` to name one."""
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        for warning in stage.cluster.status().get("warnings", []):
            if found := re.search(rf"to server {server[1:]} \(server (\d+) relays\)", warning["cause"]):
                stage.cluster.note(warning["cause"])
                stage.counts["cuts with a relay"] += 1
                return f"s{found[1]}"
        time.sleep(0.2)
    return None


@episode(5, "V13", "V13")
def relayed(stage: Stage) -> None:
    """The node that is cut is timed like any other."""
    server, failovers = stage.server(), stage.total("failovers")
    with cut_from(stage, stage.one_of(*SHARING_NODES, "n6", "n11", "n"), server):
        relay_to(stage, server)
        stage.hold(LONG)
        if stage.cluster.status()["shards"]["displaced"] or stage.total("failovers") > failovers:
            stage.fail("V13", "shards moved for a node that was cut from one server")


@episode(6, "V14", "V14")
def relay_fails(stage: Stage) -> None:
    server, node = stage.server(), stage.one_of(*SHARING_NODES)
    with cut_from(stage, node, server):
        if not (relay := relay_to(stage, server)):
            return
        if len(stage.cluster.servers) == 2:  # no way is left
            stage.hit.append(stage.numbers[node])
        with stage.fault(stage.one_of("kill", "kill", "freeze", "freeze", "term", "mute", "deaf"), relay):
            stage.counts["relays struck"] += 1
            stage.hold()


@episode(3, "V14")
def relay_holds_last_writes(stage: Stage) -> None:
    """A node dies while its writes lie in a frozen relay, which passes them on when it wakes."""
    server, node = stage.server(), stage.victim_node(SHARING_NODES)
    with cut_from(stage, node, server):
        if not (relay := relay_to(stage, server)):
            return
        is_whole = stage.one_of("the process", "its thread") == "the process"
        with stage.cluster.frozen(relay) if is_whole else stage.cluster.thread_frozen(relay, "relay"):
            stage.counts["relays struck"] += 1
            time.sleep(stage.one_of(0.1, 0.3))
            stage.kill_node_now(node)
            stage.node(node, NODES[node])
            time.sleep(stage.one_of(0.1, 1, 3))
        time.sleep(1.5)
