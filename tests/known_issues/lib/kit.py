"""What several scenarios share: a whole cluster, images, and a node of the C library."""

from prelude import *

import ctypes as c

BLOCK = 8192
LIBRARY = os.path.dirname(BIN) + "/libonecopy.so"
Process = subprocess.Popen


def boot(servers: int = 3) -> tuple[list[Process], list[Process]]:
    """Starts the coordinators and the servers, and waits until they are healthy."""
    started = [start("coordinator", k) for k in range(3)], [start("server", k) for k in range(servers)]
    oc("status", "--wait", "30s", check=True)
    return started


def settle(seconds: int) -> bool:
    """Waits until every shard is in full service at its usual primary, and none is moving."""
    end = time.monotonic() + seconds
    while not (settled := bool(status().get("settled"))) and time.monotonic() < end:
        time.sleep(0.3)
    return settled


def health() -> str:
    seen = status()
    return f"{seen['verdict']} {sorted({it['code'] for it in seen['warnings']})}"


def differing(volume: str, image: bytes) -> int:
    """How many of the image's blocks an export of the volume lacks, or has wrong."""
    back = oc("volume", "export", volume, "-").stdout
    return sum(back[at : at + BLOCK] != image[at : at + BLOCK] for at in range(0, len(image), BLOCK))


def stamp(number: int) -> bytes:
    return struct.pack(">Q", number) * (BLOCK // 8)


class Node:
    """A database node with one open volume. libonecopy.so must lie beside the binary."""

    def __init__(self, volume: str, timeout_s: int = 30) -> None:
        self.lib, self.client, self.volume = c.CDLL(LIBRARY), c.c_void_p(), c.c_void_p()
        self.lib.onecopy_last_error.restype, self.lib.onecopy_page_bytes.restype = c.c_char_p, c.c_void_p
        options = struct.pack("QI4xQ", 8 << 20, timeout_s * 1000, 0)
        if self.lib.onecopy_connect(os.environb[b"ONECOPY_CLUSTER"], options, c.byref(self.client)) or not self.open(
            volume
        ):
            sys.exit("set-up failed: " + self.error())

    def error(self) -> str:
        return self.lib.onecopy_last_error().decode().replace(DIR, ".")

    def open(self, name: str) -> bool:
        self.lib.onecopy_volume_free(self.volume)
        self.volume = c.c_void_p()
        return self.lib.onecopy_volume_open(self.client, name.encode(), c.byref(self.volume)) == 0

    def write(self, block: int, data: bytes) -> bool:
        return self.lib.onecopy_write(self.volume, c.c_uint64(block), data, None, None) == 0

    def read(self, block: int) -> bytes | None:
        page = c.c_void_p()
        if self.lib.onecopy_read(self.volume, c.c_uint64(block), c.byref(page), None):
            return None
        data = c.string_at(self.lib.onecopy_page_bytes(page), BLOCK)
        self.lib.onecopy_page_release(page)
        return data


def nft(rules: str, via: tuple[str, ...] = ()) -> None:
    """Adds packet filter rules, in the scenario's own network."""
    subprocess.run([*via, "nft", "-f", "-"], input=rules.encode(), check=True)
