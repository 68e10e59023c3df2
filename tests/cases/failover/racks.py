"""A cluster in which each process has a host of its own on one switch, and a disk whose flushes can be held. Needs nft."""

from storerig import *


LIB, LEDGER, HOSTS = BINARY.parent, DIR / "ledger", {}
sh("cc", "-O2", "-shared", "-fPIC", Path(__file__).resolve().with_name("flush_time.c"), "-o", DIR / "flush_time.so")
sh("cc", "-O2", "-w", HERE / "checked_load.c", "-o", DIR / "load", f"-L{LIB}", f"-Wl,-rpath,{LIB}", "-lonecopy", "-pthread")
LEDGER.write_bytes(bytes(64))


def ledger():
    """The counts that all nodes share. `longest` is in nanoseconds."""
    with open(LEDGER, "rb") as file:
        return dict(zip("writes wrong done failed updates unsure kind longest".split(), struct.unpack("8Q", file.read(64))))


def ip(name):
    role, number = name.split("-")
    return f"10.9.{dict(server=1, coordinator=2, node=3)[role]}.{int(number) + 1}"


def configure(*lines, via=()):
    subprocess.run([*via, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def at(name):
    """The command that runs a program on that host."""
    if name not in HOSTS:
        pid = prelude.spawn(str(DIR / "hosts"), "unshare", "-n", "sleep", 300).pid
        wait_for(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.002)
        HOSTS[name] = ["nsenter", f"--net=/proc/{pid}/ns/net"]
        configure(f"link add {name} type veth peer name eth netns {pid}", f"link set {name} master switch up")
        configure("link set lo up", f"addr add {ip(name)}/16 dev eth", "link set eth up", via=HOSTS[name])
    return HOSTS[name]


configure("link add switch address 02:00:00:00:00:01 type bridge", "addr add 10.9.0.1/16 dev switch", "link set switch up")


class Racks(Cluster):
    """It runs, and has the volume `v`."""

    def __init__(self, servers, **settings):
        self.binary, self.file, self.processes = BINARY, DIR / "cluster.toml", {}
        self.servers = [f"server-{k}" for k in range(servers)]
        self.coordinators = [f"coordinator-{k}" for k in range(3)]
        seats = ",".join(map(ip, self.coordinators))
        self.run("init", *map(ip, self.servers), "--ram", "8MiB", "--shards", 8 * servers, "--coordinators", seats)
        self.file.write_text(re.sub(r"(?m)^metrics\w* = .*\n", "", self.file.read_text()))
        self.set(poll="0s", threads=1, **settings)
        for name in self.servers + self.coordinators:
            self.slow_flushes(name, 0)
        self.boot(size="1GiB")

    def slow_flushes(self, name, micros):
        os.pwrite(file := os.open(DIR / f"{name}.delay", os.O_WRONLY | os.O_CREAT), struct.pack("i", micros), 0)
        os.close(file)

    def start(self, *names):
        for name in names:
            own = dict(LD_PRELOAD=DIR / "flush_time.so", DELAY=DIR / f"{name}.delay", ONECOPY_STATE=DIR / f"{name}.state")
            super().start(name, via=at(name), env=os.environ | {key: str(it) for key, it in own.items()})

    def cut(self, *pairs):
        """Cuts these pairs of hosts apart, and mends all other links. None stands for every host."""
        def match(field, name):
            return f"ip {field} {ip(name)} " if name else ""
        ways = [way for pair in pairs for way in (pair, pair[::-1])]
        rules = "".join(match("saddr", a) + match("daddr", b) + "drop\n" for a, b in ways)
        table = f"flush ruleset\ntable bridge cuts {{ chain links {{ type filter hook forward priority 0;\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def node(self, **settings):
        """Starts a node that checks every answer. See checked_load.c."""
        env = os.environ | {key: str(it) for key, it in dict(settings, LEDGER=LEDGER).items()}
        return prelude.spawn(str(DIR / "nodes"), *at("node-0"), DIR / "load", env=env, stdout=subprocess.PIPE)
