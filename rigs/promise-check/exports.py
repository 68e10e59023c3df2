"""The episode in which a volume is exported while it is written and a server fails."""

import struct
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import record
from record import DISCARD, MAIN, OK, Call
from stage import BLOCK, MAGIC, Stage, episode


def mix(x: int) -> int:
    x %= 2**64
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


def page_of(block: int, value: int, volume: int = MAIN) -> bytes:
    """What node.c's `fill` gives a block."""
    key = mix(mix(value) + (min(volume, record.FAMILY) << 40) + (block << 16))
    plain, filler = (32, 14, 6, 0)[key % 4], 0 if key % 8 < 4 else key
    words = [mix(key + i) if i % 32 < plain or i % 256 == 255 else filler for i in range(2, BLOCK // 8)]
    return struct.pack(f"<Q8s{len(words)}Q", value, MAGIC, *words) if value else bytes(BLOCK)


def is_stale(value: int, calls: list[Call], start: int) -> bool:
    """Whether one block's calls show that `value` had been replaced before `start`."""
    answered = [c for c in calls if c.status == OK and c.value]
    newest = max((c.version for c in answered if c.end < start), default=0)
    if value:
        return any(c.value == value and c.version < newest for c in answered)
    written = [c.start for c in answered if c.version == newest and c.kind >= record.WRITE]
    return bool(written) and not any(c.kind == DISCARD and (c.status != OK or c.end > written[0]) for c in calls)


@episode(3, "B2", "P6")
def fuzzy_export(stage: Stage) -> None:
    image, start = stage.home / "image", time.monotonic_ns()
    with ThreadPoolExecutor(1) as pool:
        export = pool.submit(stage.cluster.run, "volume", "export", "main", image, "--fuzzy", "--raw")
        time.sleep(stage.random.uniform(0, 0.2))
        with stage.fault(stage.one_of("kill", "term", "freeze", "cut"), stage.server()):
            stage.counts["exports that a fault met"] += not export.done()
            stage.hold()
    code, _, message = export.result()
    if code:
        return stage.fail("B2", f"the export failed: {message}")
    calls = defaultdict(list)
    for path in stage.home.glob("*.calls"):
        for c in record.load(path):
            if c.volume == MAIN and c.kind <= DISCARD:
                calls[c.block].append(c)
    with open(image, "rb") as file:
        for block, page in enumerate(iter(lambda: file.read(BLOCK), b"")):
            stage.counts["exported blocks"] += 1
            if page != page_of(block, value := int.from_bytes(page[:8], "little")):
                stage.fail("B2 R1", f"block {block} of the export is torn")
            elif is_stale(value, calls[block], start):
                stage.fail("B2", f"block {block} of an export from {start / record.SECOND:.6f} has the old {value:x}")
    image.unlink()
