"""The episodes that ask whom the cluster puts out of service, and how soon."""

import re
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from stage import LONG, Skip, Stage, episode

PUT_OUT = ("link-sick", "server-unheard")


@contextmanager
def no_failover(stage: Stage, promise: str, cause: str) -> Iterator[None]:
    before = stage.total("failovers")
    yield
    if stage.total("failovers") > before:
        stage.fail(promise, f"a failover for {cause}")


def require_fast_fence(stage: Stage) -> None:
    """The manual's times are the default's. The other fence adds a lease, and faults.py holds it to P6."""
    if stage.settings["fence"] != "fast":
        raise Skip


def named(stage: Stage, *codes: str) -> set[str]:
    warnings = [it for it in stage.cluster.status().get("warnings", []) if it["code"] in codes]
    return {f"s{found[1]}" for it in warnings if (found := re.search(r"[Ss]erver (\d+)", it["cause"]))}


@episode(4, "P2 F3", "V20", 1.5)
def sudden_silence(stage: Stage) -> None:
    """The manual says 0.3 s, or 0.8 s on a crowded host. A call may also wait for its turn at a hot block."""
    require_fast_fence(stage)
    time.sleep(5)  # for the links to count as punctual
    with stage.fault(stage.one_of("freeze", "cut"), stage.server()):
        stage.hold(2)


@episode(3, "", "V21", 1.5)
def short_pauses(stage: Stage) -> None:
    name = stage.server()
    with no_failover(stage, "V21", f"pauses of {name} for 150 ms"):
        for rest in (5.5, 0.3, 1, 0.1, 0.5):
            time.sleep(rest)
            with stage.cluster.frozen(name):
                time.sleep(0.15)
            stage.counts["short pauses"] += 1
        time.sleep(1)


@episode(5, "H1 H2 H3", "V22", 2.5)
def sick_link(stage: Stage) -> None:
    """A server turns distant, or loses a third of its packets. Settling afterwards shows that it returns by itself."""
    require_fast_fence(stage)
    cluster, name = stage.cluster, stage.server()
    is_distant = stage.one_of("distant", "lossy") == "distant"
    with cluster.delayed(name, 450, 450) if is_distant else cluster.cut(name, percent=33):
        put_out, seen, until = set(), set(), time.monotonic() + LONG
        while time.monotonic() < until:
            put_out |= named(stage, *PUT_OUT)
            seen |= named(stage, "server-silent")
            time.sleep(0.3)
    stage.counts["sick servers named"] += name in put_out | seen
    if name not in put_out | seen:
        stage.fail("H3", f"status never named {name}")
    if put_out - {name}:
        stage.fail("H1", f"{put_out} were put out for the link of {name}")


@episode(3, "H1 H2 H3", "V22", 2.5)
def sick_gatherer(stage: Stage) -> None:
    """The first server gathers for its group, whose writes all wait for the notes that it carries."""
    if stage.settings["gather_above"] != "0":
        raise Skip
    require_fast_fence(stage)
    stage.target = stage.cluster.servers[0]
    sick_link(stage)
    stage.target = None


@episode(3, "P2 V1", "V9")
def sick_link_with_the_leader(stage: Stage) -> None:
    """Both links turn distant or lossy at once, as when the two share a host."""
    cluster, is_distant = stage.cluster, stage.one_of("distant", "lossy") == "distant"
    with ExitStack() as links:
        for name in (cluster.leader(), stage.server()):
            links.enter_context(cluster.delayed(name, 450, 450) if is_distant else cluster.cut(name, percent=33))
        stage.hold(LONG)


@episode(2, "H1", "H1")
def equally_slow(stage: Stage) -> None:
    delay = stage.one_of(10, 25, 50)
    with no_failover(stage, "H1", f"{delay} ms each way at every server"), ExitStack() as links:
        for name in stage.cluster.servers:
            links.enter_context(stage.cluster.delayed(name, delay, delay))
        time.sleep(LONG)
    stage.counts["times that all were slow"] += 1


@episode(2, "H4 V6")
def overload(stage: Stage) -> None:
    """Thousands of writes wait for one shard, with no fault. Whether a call fails early is judged in every episode."""
    with no_failover(stage, "H4 V6", "deep queues alone"):
        stage.load("deep queues")
        time.sleep(5)
        stage.load("usual")
        time.sleep(2)
