"""Three gateways have 44 idle connections each, within their limit of 64. Each connection has asked once for block status.

Must hold: the cluster still answers `status`, a volume can be exported, and an SQLite database can be made.
With `control` each connection has made one read instead."""

from nbd_rig import *

LIB = os.path.dirname(BIN) + "/libonecopy_sqlite"

cluster()
for name in ("disk", "app"):
    oc("volume", "create", name, "--size", "64MiB", check=True)
clients = []
for k in range(3):
    gateway(f"gateway-{k}", "--shared", "--cache", "8MiB")
    for _ in range(44):
        clients.append(client(f"gateway-{k}"))
        if CONTROL:
            clients[-1].pread(8192, 0)
        else:
            clients[-1].block_status(MIB, 0, lambda *_: 0)
time.sleep(10)

commands = {
    "status": [BIN, "status", "--wait", "10s"],
    "export": [BIN, "volume", "export", "disk", "disk.backup"],
    "sqlite": [
        "sqlite3",
        "-bail",
        ":memory:",
        f".load {LIB}",
        ".open file:app?vfs=onecopy",
        "CREATE TABLE notes (body)",
    ],
}
running = {name: spawn(name, *command) for name, command in commands.items()}
failed = [name for name, kid in running.items() if kid.wait()]
for name in failed:
    print(f"{name}: {last_words(name)}")
finish(len(failed), len(commands))
