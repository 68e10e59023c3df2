"""For scenarios on storerig: blocks that rot, and a directory whose reads fail for a while."""

import mmap
from storerig import *

IS_CONTROL = sys.argv[-1] == "control"
MAGIC = struct.pack("<Q", 0x6B636F6C62747374)  # as in store_load.c


def stored(path):
    """Where each (block, generation) that store_load wrote lies in a file."""
    found = {}
    with open(path, "rb", buffering=0) as file:
        for at in range(0, os.fstat(file.fileno()).st_size, 8192):
            if (start := os.pread(file.fileno(), 24, at)).startswith(MAGIC):
                found.setdefault(struct.unpack("<8xQQ", start), []).append(at)
    return found


def rot(path, offsets):
    with open(path, "r+b", buffering=0) as file:
        for at in offsets:
            os.pwrite(file.fileno(), b"rot", at + 100)
        os.fsync(file.fileno())


class Flaky:
    """A directory behind flakyfs.c."""

    def __init__(self, path):
        self.path, self.backing = Path(path), Path(tempfile.mkdtemp(dir=DIR))
        self.path.mkdir(0o700, parents=True)
        (plan := self.backing.with_suffix(".plan")).write_bytes(bytes(32))
        with open(plan, "r+b") as file:
            self.plan = mmap.mmap(file.fileno(), 32)
        if not (DIR / "flakyfs").exists():
            flags = sh("pkg-config", "--cflags", "--libs", "fuse3").stdout.split()
            sh(
                "cc",
                "-O2",
                "-I",
                HERE,
                Path(__file__).with_name("flakyfs.c"),
                "-o",
                DIR / "flakyfs",
                "-pthread",
                *flags,
            )
        DAEMONS.append(
            subprocess.Popen([DIR / "flakyfs", self.backing, self.path], env=os.environ | {"FLAKY_PLAN": str(plan)})
        )
        if not wait_for(self.path.is_mount, 10):
            sys.exit("set-up failed: flakyfs did not mount")
        MOUNTS.append(self.path)

    def fail(self, at=0, after=0, burst=0, percent=0):
        """With no arguments the disk is sound again."""
        self.plan[:] = struct.pack("4q", at, after, burst, percent)
