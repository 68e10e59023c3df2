"""A cluster in namespaces of its own, on file systems of its own, and a node that checks every answer.

It needs root, cc, and libonecopy.so beside the binary. `Power` also needs libfuse3-dev.
"""

import atexit
import json
import os
import re
import resource
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

BINARY, HERE = Path(sys.argv[1]).resolve(), Path(__file__).resolve().parent
if "STORERIG_INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-mn", sys.executable, *sys.argv], os.environ | {"STORERIG_INSIDE": "1"})
DIR = Path(tempfile.mkdtemp(prefix="storerig-"))
CHILDREN, DAEMONS, MOUNTS = [], [], []
MIB = 1 << 20


def sh(*words, check=True):
    done = subprocess.run([*map(str, words)], capture_output=True, text=True)
    if check and done.returncode:
        sys.exit(f"set-up failed: {words}: {done.stderr}")
    return done


def mount(path, *words):
    Path(path).mkdir(0o700, parents=True, exist_ok=True)
    sh("mount", *words, path)
    MOUNTS.append(path)


def unmount(path):
    sh("umount", path)
    MOUNTS.remove(path)


@atexit.register
def clean_up():
    for child in CHILDREN:
        child.kill()
    for child in CHILDREN:
        child.wait()
    for path in reversed(MOUNTS):
        sh("umount", "--lazy", path, check=False)
    for child in DAEMONS:
        child.kill()
    shutil.rmtree(DIR, ignore_errors=True)


sh("ip", "link", "set", "lo", "up")
mount(DIR, "-t", "tmpfs", "tmpfs")
os.environ |= {"NO_COLOR": "1", "ONECOPY_STATE": str(DIR / "state"), "ONECOPY_CLUSTER": str(DIR / "cluster.toml")}
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
sys.stdout.reconfigure(line_buffering=True)
for number in (signal.SIGTERM, signal.SIGALRM):
    signal.signal(number, lambda *_: sys.exit("stopped, or out of time"))
signal.alarm(int(os.environ.get("LIMIT_S", 230)))


def verdict(holds, figure):
    print(figure)
    sys.exit(0 if holds else 1)


def wait_for(condition, seconds, gap=0.1):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(gap)
    return True


def program(name, *flags):
    if not (DIR / name).exists():
        sh("cc", "-O2", HERE / f"{name}.c", "-o", DIR / name, "-pthread", "-ldl", *flags)
    return DIR / name


def make_image(image, kind, mebibytes):
    with open(image, "wb") as file:
        file.truncate(mebibytes * MIB)
    sh(f"mkfs.{kind}", "-q", *["-b4096", "-m0", "-N1024"] * (kind == "ext4"), image)


def file_system(path, kind, mebibytes, options="rw"):
    """Mounts a new one: tmpfs, ext4 or xfs."""
    if kind == "tmpfs":
        return mount(path, "-t", "tmpfs", "-o", f"size={mebibytes}m,mode=700", "tmpfs")
    make_image(image := tempfile.mktemp(".img", dir=DIR), kind, mebibytes)
    mount(path, "-o", f"loop,{options}", image)
    os.chmod(path, 0o700)


def free_bytes(path):
    about = os.statvfs(path)
    return about.f_bavail * about.f_frsize


def fill_up(path, leave=0):
    """Another program's file takes all of the file system, but for `leave` bytes."""
    with open(Path(path) / "filler", "ab", buffering=0) as file:
        step = 64 * MIB
        while step >= 4096:
            try:
                if free_bytes(path) - step < leave:
                    raise OSError
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
            except OSError:
                step //= 2


class Power:
    """A directory that can lose its power: powerfs itself, or an ext4 or xfs on an image in it."""

    def __init__(self, path, kind="fuse", mebibytes=512):
        self.path, self.kind, self.backing = Path(path), kind, Path(tempfile.mkdtemp(dir=DIR))
        self.fuse = self.path if kind == "fuse" else Path(tempfile.mkdtemp(dir=DIR))
        self.fuse.mkdir(0o700, parents=True, exist_ok=True)
        flags = sh("pkg-config", "--cflags", "--libs", "fuse3").stdout.split()
        if kind != "fuse":
            make_image(self.backing / "disk.img", kind, mebibytes)
        DAEMONS.append(subprocess.Popen([program("powerfs", *flags), self.backing, self.fuse]))
        wait_for(self.fuse.is_mount, 10)
        MOUNTS.append(self.fuse)
        self.attach()

    def attach(self):
        if self.kind != "fuse":
            mount(self.path, "-o", "loop", self.fuse / "disk.img")
            os.chmod(self.path, 0o700)

    def detach(self):
        if self.kind != "fuse":
            unmount(self.path)
            wait_for(lambda: not sh("losetup", "-j", self.fuse / "disk.img").stdout, 10, 0.02)

    def tell(self, order):
        os.setxattr(self.fuse, "user.power", order.encode())

    def state(self):
        return [*map(int, os.getxattr(self.fuse, "user.power").split())]

    def is_off(self):
        return self.state()[0]


class Cluster:
    """Processes are named like their directories, as `server-0`."""

    def __init__(self, servers=2, binary=BINARY, **settings):
        self.binary, self.file, self.processes = Path(binary), DIR / "cluster.toml", {}
        self.servers, self.coordinators = (
            [f"server-{k}" for k in range(servers)],
            [f"coordinator-{k}" for k in range(3)],
        )
        hosts = [f"127.0.0.1:{7400 + k}=d{k}" for k in range(servers)]
        self.run("init", *hosts, "--ram", "16MiB", "--coordinators", "127.0.0.1:7300,127.0.0.1:7301,127.0.0.1:7302")
        self.file.write_text(re.sub(r"(?m)^metrics\w* = .*\n", "", self.file.read_text()))
        self.set(poll="0s", **settings)

    def set(self, **settings):
        """Changes the cluster file. None removes a setting."""
        text = self.file.read_text()
        for key, value in settings.items():
            text = (f"{key} = {json.dumps(value)}\n" if value is not None else "") + re.sub(
                rf"(?m)^{key} = .*\n", "", text
            )
        self.file.write_text(text)

    def boot(self, volumes=("v",)):
        self.start(*self.coordinators, *self.servers)
        if not self.settle():
            sys.exit("set-up failed: the cluster did not form: " + self.last_words(self.servers[0]))
        for volume in volumes:
            self.run("volume", "create", volume, "--size", "32GiB")
            self.run("volume", "victim-cache", volume, "off")

    def run(self, *words, check=True):
        return sh(self.binary, *words, check=check)

    def start(self, *names, via=()):
        for name in names:
            role, number = name.split("-")
            with open(DIR / f"{name}.log", "a") as log:
                command = [*via, self.binary, role, "--id", number, "--data", DIR / name]
                self.processes[name] = subprocess.Popen([*map(str, command)], stdout=log, stderr=log)
            CHILDREN.append(self.processes[name])

    def stop(self, *names, how=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(how)
        return [self.processes[name].wait() for name in names]

    def runs(self, name):
        return self.processes[name].poll() is None

    def log(self, name):
        return (DIR / f"{name}.log").read_text().replace(f"{DIR}/", "")

    def last_words(self, name, lines=1):
        return "\n".join(self.log(name).strip().splitlines()[-lines:])

    def status(self):
        return json.loads(self.run("status", "--json", check=False).stdout or "{}")

    def settle(self, seconds=30):
        return wait_for(lambda: self.status().get("settled"), seconds)

    def health(self):
        status = self.status()
        return f"{status.get('verdict')} {sorted({it['code'] for it in status.get('warnings', [])})}"

    def begin(self, mode, first, end, volume="v", threads=32, timeout_s=20):
        """Starts a new node. See store_load.c."""
        words = [
            program("store_load"),
            self.binary.with_name("libonecopy.so"),
            self.file,
            volume,
            DIR / f"{volume}.ledger",
            mode,
            first,
            end,
            threads,
            timeout_s * 1000,
        ]
        CHILDREN.append(subprocess.Popen([*map(str, words)], stdout=subprocess.PIPE, stderr=sys.stdout))
        return CHILDREN[-1]

    def load(self, *arguments, **options):
        return counts(self.begin(*arguments, **options))

    def wrong_answers(self, volume="v"):
        with open(DIR / f"{volume}.ledger", "rb") as ledger:
            return struct.unpack("4I", ledger.read(16))[3]


def counts(node, how=None):
    """Waits for a node, after sending it a signal if one is given."""
    if how:
        node.send_signal(how)
    return +Counter(json.loads(node.communicate()[0] or "{}"))
