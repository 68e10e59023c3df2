"""For scenarios on storerig: a directory behind faultfs, and callers that pause between calls."""

import ctypes
import random
import threading
from storerig import *

TIMEOUT_S = 15


class Faulty:
    """A directory whose `blocks` can fail. faultfs.c explains the calls and effects."""

    def __init__(self, path, is_spinning=False):
        self.path, self.backing = Path(path), Path(tempfile.mkdtemp(dir=DIR))
        self.path.mkdir(0o700, parents=True)
        flags = sh("pkg-config", "--cflags", "--libs", "fuse3").stdout.split()
        source = Path(__file__).with_name("spindlefs.c") if is_spinning else HERE / "faultfs.c"
        if not (DIR / source.stem).exists():
            sh("cc", "-O2", "-I", HERE, source, "-o", DIR / source.stem, "-pthread", *flags)
        DAEMONS.append(subprocess.Popen([DIR / source.stem, self.backing, self.path]))
        if not wait_for(self.path.is_mount, 10):
            sys.exit("set-up failed: faultfs did not mount")
        MOUNTS.append(self.path)

    def fail(self, call, effect):
        os.setxattr(self.path, "user.fault", f"{call} {effect} /blocks 0 {1 << 62} -1 1 0".encode())

    def heal(self):
        os.setxattr(self.path, "user.fault", b"")


class Writers:
    """One node, whose threads each write a random block and then pause, until `finish`."""

    def __init__(self, cluster, blocks, threads, pause_s, first=0):
        self.library = ctypes.CDLL(str(cluster.binary.with_name("libonecopy.so")))
        self.first, self.blocks, self.pause_s, self.calls, self.is_over = first, blocks, pause_s, [], threading.Event()
        node, self.volume = ctypes.c_void_p(), ctypes.c_void_p()
        options = (ctypes.c_uint64 * 3)(MIB, TIMEOUT_S * 1000, 0)
        if self.library.onecopy_connect(
            bytes(cluster.file), options, ctypes.byref(node)
        ) or self.library.onecopy_volume_open(node, b"v", ctypes.byref(self.volume)):
            sys.exit("set-up failed: cannot open the volume")
        self.threads = [threading.Thread(target=self.work, daemon=True) for _ in range(threads)]
        for thread in self.threads:
            thread.start()

    def call(self, block):
        uncached = (ctypes.c_uint64 * 2)(2, 0)
        return self.library.onecopy_write(self.volume, block, os.urandom(8192), uncached, None)

    def work(self):
        while not self.is_over.wait(random.uniform(0, 2 * self.pause_s)):
            began = time.monotonic()
            status = self.call(ctypes.c_uint64(self.first + random.randrange(self.blocks)))
            self.calls.append((time.monotonic() - began, status))

    def take(self):
        """Of the calls that have ended since the last time: how many, how many failed, and the longest."""
        calls, self.calls = self.calls, []
        return len(calls), sum(status != 0 for _, status in calls), max((wait for wait, _ in calls), default=0)

    def finish(self):
        self.is_over.set()
        for thread in self.threads:
            thread.join()


class Readers(Writers):
    """The same, with reads that leave no copy in the node."""

    def call(self, block):
        page = ctypes.c_void_p()
        status = self.library.onecopy_scan(self.volume, block, ctypes.byref(page), None)
        if not status:
            self.library.onecopy_page_release(page)
        return status
