"""A cluster on hosts that are network namespaces on one switch. As `init` places them, coordinator K shares the host of server K. Needs nft."""

from storerig import *


LIB, LEDGER, OWN, HOSTS = BINARY.parent, DIR / "ledger", Path(__file__).resolve().parent, {}
sh("cc", "-O2", "-shared", "-fPIC", OWN / "flush_time.c", "-o", DIR / "flush_time.so")
sh("cc", "-O2", OWN / "lag.c", "-o", DIR / "lag")
sh("cc", "-O2", "-w", HERE / "checked_load.c", "-o", DIR / "load", f"-L{LIB}", f"-Wl,-rpath,{LIB}", "-lonecopy", "-pthread")
LEDGER.write_bytes(bytes(64))


def ledger():
    """The counts that all nodes share. `longest` is in nanoseconds."""
    with open(LEDGER, "rb") as file:
        return dict(zip("writes wrong done failed updates unsure kind longest".split(), struct.unpack("8Q", file.read(64))))


def ip(host):
    return f"10.9.{dict(h=1, c=2, n=3)[host[0]]}.{int(host[1:]) + 1}"


def configure(*lines, via=()):
    subprocess.run([*via, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def poke(path, *numbers):
    os.pwrite(file := os.open(path, os.O_WRONLY | os.O_CREAT), struct.pack(f"{len(numbers)}i", *numbers), 0)
    os.close(file)


def at(host, may_lag=False):
    """The command that runs a program on that host."""
    if host not in HOSTS:
        pid = prelude.spawn(str(DIR / "hosts"), "unshare", "-n", "sleep", 900).pid
        wait_for(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.002)
        HOSTS[host] = ["nsenter", f"--net=/proc/{pid}/ns/net"]
        configure(f"link add {host} type veth peer name eth netns {pid}", f"link set {host} up")
        if may_lag:
            configure(f"link add near{host} type veth peer name far{host}", f"link set near{host} up")
            lag(host, 0, 0)
            prelude.spawn(str(DIR / "hosts"), DIR / "lag", host, f"near{host}", DIR / f"{host}.lag")
        configure(f"link set {'far' * may_lag}{host} master switch up")
        configure("link set lo up", f"addr add {ip(host)}/16 dev eth", "link set eth up", via=HOSTS[host])
    return HOSTS[host]


def lag(host, out_ms, in_ms):
    poke(DIR / f"{host}.lag", out_ms, in_ms)


def drop(*rules):
    """The switch drops what matches these rules of nft, and nothing else."""
    body = "".join(f"{rule} drop\n" for rule in rules)
    table = f"flush ruleset\ntable bridge cuts {{ chain links {{ type filter hook forward priority 0;\n{body}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def way(source, target):
    """None stands for every host."""
    return (f"ip saddr {ip(source)} " if source else "") + (f"ip daddr {ip(target)} " if target else "")


def cut(*pairs):
    drop(*[way(*it) for pair in pairs for it in (pair, pair[::-1])])


configure("link add switch address 02:00:00:00:00:01 type bridge", "addr add 10.9.0.1/16 dev switch", "link set switch up")


class Machines(Cluster):
    """With `apart`, the coordinators have hosts of their own."""

    def __init__(self, servers, coordinators=3, apart=False, **settings):
        self.binary, self.file, self.processes, self.apart, self.disks = BINARY, DIR / "cluster.toml", {}, apart, {}
        self.servers = [f"server-{k}" for k in range(servers)]
        self.coordinators = [f"coordinator-{k}" for k in range(coordinators)]
        seats = ",".join(ip(self.host(it)) for it in self.coordinators)
        self.run("init", *(ip(self.host(it)) for it in self.servers), "--ram", "8MiB", "--coordinators", seats)
        self.file.write_text(re.sub(r"(?m)^metrics\w* = .*\n", "", self.file.read_text()))
        self.set(**dict(poll="0s", threads=1) | settings)

    def host(self, name):
        return ("c" if self.apart and name.startswith("c") else "h") + name.split("-")[1]

    def slow_flushes(self, name, millis):
        poke(DIR / f"{name}.delay", int(millis * 1000))

    def start(self, *names, **environment):
        for name in names:
            (DIR / f"{name}.delay").exists() or self.slow_flushes(name, 0)
            own = dict(LD_PRELOAD=DIR / "flush_time.so", DELAY=DIR / f"{name}.delay", ONECOPY_STATE=DIR / f"{name}.state")
            env = os.environ | {key: str(it) for key, it in (own | environment).items()}
            super().start(name, via=at(self.host(name)), env=env)

    def node(self, host="n0", *words, **settings):
        """Starts a node that checks every answer. See checked_load.c."""
        env = os.environ | {key: str(it) for key, it in dict(settings, LEDGER=LEDGER).items()}
        return prelude.spawn(str(DIR / "nodes"), *at(host), *(words or [DIR / "load"]), env=env, stdout=subprocess.PIPE, text=True)

    def write_every_shard(self):
        """As in any cluster that has been in use."""
        node = self.node(DEPTH=64, WRITES=1, IN_ORDER=1, TOTAL=2048, BLOCKS=2048, STRIDE=16, FIRST=5000, SECONDS=30)
        if json.loads(node.communicate()[0]).get("writes") != 2048:
            sys.exit("set-up failed: the volume could not be written")
