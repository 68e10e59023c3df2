"""A guest with onecopy's binary and units, and a cluster outside it."""

import json
import re
import select
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

TOP = Path(__file__).resolve().parents[2]
PACKAGES = "linux-image-amd64,systemd-sysv,udev,dbus,kmod,procps,iproute2,e2fsprogs,cryptsetup,mariadb-server"
# In the test's own network namespace, which the guest reaches through QEMU.
HOSTS = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
PATIENCE = 300
MARK = "has ended with "
UNITS = {
    "address": """[Unit]
Wants=sys-subsystem-net-devices-eth0.device
After=sys-subsystem-net-devices-eth0.device
Before=network-online.target
[Service]
Type=oneshot
ExecStart=/bin/sh -c 'ip link set eth0 up; ip address add 10.0.2.15/24 dev eth0; ip route add default via 10.0.2.2'
""",
    # It gives the test a shell on the guest's second console.
    "test": """[Unit]
Wants=address.service
After=address.service multi-user.target
[Service]
ExecStart=/bin/sh -c 'exec bash <>/dev/virtio-ports/shell >&0 2>&0'
WorkingDirectory=/root
""",
}


def call(*words: object) -> str:
    return subprocess.run([*map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout


def eventually(what: str, holds: Callable[[], object]) -> None:
    give_up = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < give_up, f"it never came to be that {what}"
        time.sleep(0.5)


def say(what: str) -> None:
    print(time.strftime("%T"), what)


def recipe(page: str, heading: str) -> str:
    """The first commands under a heading of the manual."""
    return re.search(rf"# {heading}\n.*?```sh\n(.*?)```", (TOP / "docs" / page).read_text(), re.S)[1]


def install_system(root: Path) -> None:
    """QEMU goes there too, so that the host's packages stay as they are."""
    if not (root / "usr/bin/qemu-system-x86_64").exists():
        root.mkdir(parents=True, exist_ok=True)
        call("debootstrap", "--variant=minbase", f"--include={PACKAGES},qemu-system-x86", "bookworm", root)


class Site:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.root, self.dir = binary, directory / "root", directory / "run"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Site":
        shutil.rmtree(self.dir, ignore_errors=True)
        self.dir.mkdir()
        call("ip", "link", "set", "lo", "up")
        call("strip", self.binary, "-o", self.root / "usr/bin/onecopy")
        for unit in (TOP / "packaging/debian").glob("*.service"):
            shutil.copy(unit, self.root / "lib/systemd/system")
        (self.root / "etc/onecopy").mkdir(exist_ok=True)
        for name, text in UNITS.items():
            (self.root / f"etc/systemd/system/{name}.service").write_text(text)
        call("chroot", self.root, "sh", "-c", (TOP / "packaging/debian/postinst").read_text(), "-", "configure")
        call("systemctl", "--quiet", "--root", self.root, "disable", "mariadb.service")
        call("mke2fs", "-q", "-t", "ext4", "-d", self.root, self.dir / "system", "2G")
        for source, target in ((self.dir, "mnt"), ("/dev", "dev")):
            call("mount", "--bind", source, self.root / target)
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        for name in list(self.processes):
            self.kill(name)
        call("umount", self.root / "mnt", self.root / "dev")
        if failure is None:
            shutil.rmtree(self.dir)
        else:
            print(f"the logs are in {self.dir}")

    def start(self, name: str, *words: object) -> None:
        with open(self.dir / f"{name}.log", "ab") as log:
            line = [self.binary, "--cluster", self.dir / "cluster.toml", *map(str, words)]
            self.processes[name] = subprocess.Popen(line, stdout=log, stderr=log, cwd=self.dir)

    def start_member(self, role: str, number: int) -> None:
        self.start(f"{role}-{number}", role, "--id", number, "--data", f"{role}-{number}")

    def kill(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def onecopy(self, line: str) -> dict:
        return json.loads(call(self.binary, "--json", "--cluster", self.dir / "cluster.toml", *line.split()))

    def start_cluster(self) -> None:
        for host in HOSTS:
            call("ip", "address", "replace", f"{host}/32", "dev", "lo")
        servers = " ".join(f"{host}:740{number}" for number, host in enumerate(HOSTS))
        coordinators = ",".join(f"{host}:730{number}" for number, host in enumerate(HOSTS))
        self.onecopy(f"init {servers} --coordinators {coordinators} --ram 64MiB --threads 1")
        for number in range(3):
            self.start_member("coordinator", number)
            self.start_member("server", number)
        self.onecopy("status --wait 120s")

    def boot(self, *disks: str) -> None:
        line = ["chroot", self.root, "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-smp", "2", "-m", "3G"]
        line += ["-nodefaults", "-display", "none", "-serial", "file:/mnt/console.log"]
        line += ["-kernel", "/vmlinuz", "-initrd", "/initrd.img", "-nic", "user,model=virtio"]
        line += ["-append", "root=/dev/vda rw console=ttyS0 net.ifnames=0 systemd.wants=test.service"]
        line += ["-device", "virtio-serial", "-chardev", "stdio,id=s", "-device", "virtserialport,chardev=s,name=shell"]
        for disk in ("system", *disks):
            line += ["-drive", f"file=/mnt/{disk},format=raw,if=virtio"]
        self.processes["guest"] = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.run("true")

    def attempt(self, script: str) -> tuple[int, str]:
        """Runs a script in the guest."""
        guest, said = self.processes["guest"], ""
        guest.stdin.write(f"(set -eo pipefail\n{script}\n) </dev/null; echo {MARK}$?\n".encode())
        while not (end := re.search(rf"{MARK}(\d+)\n", said)):
            assert select.select([guest.stdout], [], [], PATIENCE)[0], f"{script} hangs: {said}"
            more = guest.stdout.read(1 << 16)
            assert more, "the guest has ended"
            said += more.decode(errors="replace")
        return int(end[1]), said[: end.start()].strip()

    def run(self, script: str) -> str:
        status, said = self.attempt(script)
        assert status == 0, f"{script}\n{said}\n{self.attempt('journalctl -n 20')[1]}"
        return said

    def fails(self, script: str, words: str) -> None:
        status, said = self.attempt(script)
        assert status != 0 and words in said, f"{script} gave {status}: {said}"

    def put(self, name: str, text: str) -> None:
        self.run(f"cat >{name} <<'END'\n{text}\nEND\nchmod 600 {name}")
