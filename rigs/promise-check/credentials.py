"""The episodes in which people use credentials of their own, and the authority changes, while the cluster serves."""

import json
import shutil
import time
from pathlib import Path

from cluster import Json
from stage import BLOCK, Stage, episode

ROLES = ["watcher", "operator", "admin"]  # each includes those before it


def access_log(stage: Stage) -> list[Json]:
    logs = map(stage.cluster.log, stage.cluster.servers + stage.cluster.coordinators)
    return [json.loads(line) for log in logs for line in log.splitlines() if line[:1] == "{" and line[-1] == "}"]


@episode(2, "", "X8")
def roles(stage: Stage) -> None:
    """Each role runs each command, the least first."""
    cluster, name, image = stage.cluster, f"t{time.monotonic_ns()}", stage.home / "image"
    files = {role: stage.insist("credential", "issue", role, name, promise="X8")["file"] for role in ROLES}
    commands: list[tuple[str, tuple[object, ...]]] = [
        ("watcher", ("status",)),
        ("watcher", ("volume", "list")),
        ("watcher", ("snapshot", "list")),
        ("operator", ("volume", "create", name, "--size", 4 * BLOCK)),
        ("operator", ("volume", "resize", name, "--size", 8 * BLOCK)),
        ("operator", ("snapshot", "create", f"{name}@now")),
        ("operator", ("where", name, 0)),
        ("admin", ("read", name, 0)),
        ("admin", ("read", f"{name}@now", 0)),
        ("admin", ("volume", "export", name, image)),
        ("admin", ("snapshot", "rollback", f"{name}@now", "--yes")),
        ("admin", ("volume", "clone", f"{name}@now", f"{name}c")),
        ("operator", ("volume", "delete", f"{name}c", "--yes")),
        ("operator", ("snapshot", "delete", f"{name}@now", "--yes")),
        ("operator", ("volume", "delete", name, "--yes")),
    ]
    for least, words in commands:
        for role in ROLES[: ROLES.index(least) + 1]:
            code, _, message = cluster.run(*words, ONECOPY_CREDENTIAL=files[role])
            stage.counts["commands that a role may not run" if role != least else "commands that a role may run"] += 1
            if bool(code) == (role == least):
                stage.fail("X8", f"{words} exits {code} for the {role}: {message}")
    image.unlink(missing_ok=True)
    time.sleep(1)  # for lines that wait
    lines = [line for line in access_log(stage) if line["name"] == name]
    for due in (
        {"event": "command", "role": "operator", "action": "create-volume", "volume": name, "outcome": "done"},
        {"event": "command", "role": "operator", "action": "delete-volume", "volume": name, "outcome": "done"},
        {"event": "open", "role": "admin", "volume": name},
        {"event": "refusal", "role": "watcher"},
        {"event": "refusal", "role": "operator"},
    ):
        stage.counts["lines looked for in the access log"] += 1
        if not any(due.items() <= line.items() for line in lines):
            stage.fail("X9", f"no line of {name} has {due}")


def hand_out(source: Path, folder: Path) -> None:
    shutil.copy(source, draft := folder / "draft")
    draft.rename(folder / source.name)


@episode(3, "X10", "X10")
def new_authority(stage: Stage) -> None:
    """The steps run on a copy of the files. The last step's are handed out one server at a time."""
    cluster, office, live = stage.cluster, stage.home / "office", stage.home / "credentials"
    shutil.copytree(live, office / "credentials")
    shutil.copy(cluster.file, office)
    for step in ("add", "switch", "retire"):
        if step == "switch":
            shutil.copy(live / "admin.pem", office / "old.pem")  # it trusts both, so only the cluster can refuse it
        stage.insist("credential", "authority", step, "--cluster", office / cluster.file.name, promise="X10")
        files = sorted((office / "credentials").iterdir())
        for file in stage.random.sample(files, len(files)):
            hand_out(file, live)
            if step == "retire" and file.name.startswith("server"):
                time.sleep(1.2)
                cluster.settle()
        time.sleep(1.5)  # a process takes its file up within a second
        if step != "retire" and stage.one_of("no restart", "a restart") == "a restart":
            with cluster.killed(stage.server()):
                pass
        cluster.settle()
    if not cluster.run("read", "cold", 0, limit=10, ONECOPY_CREDENTIAL=str(office / "old.pem"))[0]:
        stage.fail("X10", "a credential of the retired authority still reads")
    shutil.rmtree(office)
    stage.counts["changes of authority"] += 1
