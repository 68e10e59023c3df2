"""What the operator's scenarios share: a small cluster whose processes can be stopped by name, and checked data."""

from kit import *


class Cluster:
    def __init__(self, servers=3, metrics=False, **settings):
        hosts = [f"127.0.0.{k + 1}:{7400 + k}" for k in range(servers)]
        extra = ["--coordinators", "127.0.0.1:7300,127.0.0.2:7301,127.0.0.3:7302"]
        oc("init", *hosts, *extra, "--ram", "16MiB", check=True)
        settings, lines, port = {"poll": "0s", "threads": 1, **settings}, [], 9400
        for line in open("cluster.toml"):
            if line.startswith("metrics ="):
                line, port = f'metrics = "127.0.0.1:{port}"\n' if metrics else "", port + 1
            if line.split(" =")[0] not in settings:
                lines.append(line)
        open("cluster.toml", "w").write(
            "".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()) + "".join(lines)
        )
        self.coordinators, self.servers = {}, {}
        self.up(range(3), range(servers))
        wait_settled()

    def up(self, coordinators=(), servers=()):
        self.coordinators.update({k: start("coordinator", k) for k in coordinators})
        self.servers.update({k: start("server", k) for k in servers})

    def stop_server(self, k, how=signal.SIGTERM):
        stop(self.servers.pop(k), how=how)

    def stop_all(self):
        stop(*self.coordinators.values())
        stop(*self.servers.values())
        self.coordinators, self.servers = {}, {}


def wait_settled(seconds=60):
    if not settle(seconds):
        sys.exit("set-up failed: the cluster does not settle: " + health())


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < end:
        time.sleep(0.2)
    return met


def all_serve():
    return status().get("shards", {}).get("not_serving") == []


def image(blocks, generation):
    return b"".join(stamp(generation << 32 | block) for block in range(blocks))


def fill(volume, blocks, generation):
    """Overwrites every block from a process of its own, so that no node outlives the call. Every write is acknowledged."""
    if (child := os.fork()) == 0:
        node = Node(volume)
        os._exit(not all(node.write(block, stamp(generation << 32 | block)) for block in range(blocks)))
    if os.waitpid(child, 0)[1]:
        sys.exit("set-up failed: a write was refused")


def show(*args, **options):
    done = oc(*args, **options)
    print(f"$ onecopy {' '.join(map(str, args))}   [exit {done.returncode}]")
    print("".join(f"    {line}\n" for line in done.text.splitlines()), end="")
    return done


def verdict(is_good, figure):
    print(figure)
    sys.exit(0 if is_good else 1)
