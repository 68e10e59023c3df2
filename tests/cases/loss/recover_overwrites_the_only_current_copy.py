"""`recover --restore-from` must not put an older version over a lost one whose only copy another server still has, intact.

Run as `SCRIPT BINARY OLD_BINARY`, with release 0.2.0.
Steps: server 1 is down while 0.2.0 acknowledges writes of pages that end in their own CRC-32C. All are stopped with SIGTERM and
upgraded, so those blocks count as lost (docs/disk-format.md). The operator runs `recover v --restore-from K --yes` for each server,
the outdated one first. No disk fails.
Must hold: every block then has its acknowledged bytes, as it does where the newer copy is listed as `current`.
With `control` the current server comes first.
"""

from spoiling import *

BLOCKS = range(96)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def content(block, generation):
    body = struct.pack("<HH", block, generation) * 127
    return (body + struct.pack("<I", crc32c(body))) * 16


def write_all(generation):
    for block in BLOCKS:
        subprocess.run(
            [cluster.binary, "write", "v", str(block)],
            input=content(block, generation),
            check=True,
            capture_output=True,
        )


def listed():
    return json.loads(cluster.run("recover", "v", "--json", check=False).stdout or "{}").get("blocks", [])


cluster = Cluster(2, binary=Path(sys.argv[2]).resolve())
cluster.boot()
write_all(1)
cluster.stop("server-1", how=signal.SIGTERM)
write_all(2)
time.sleep(1)
cluster.stop("server-0", how=signal.SIGTERM)
cluster.stop(*cluster.coordinators, how=signal.SIGTERM)

cluster.binary = BINARY
cluster.start(*cluster.coordinators, *cluster.servers)
wait_for(lambda: len(listed()) == len(BLOCKS), 30, gap=1)
print("status:", cluster.health())
print(
    "copies by server and kind:",
    dict(Counter((it["server"], it["kind"]) for block in listed() for it in block["copies"])),
)
for server in (0, 1) if IS_CONTROL else (1, 0):
    done = cluster.run("recover", "v", "--restore-from", server, "--yes", check=False)
    print(f"--restore-from {server} exits {done.returncode}:", (done.stdout + done.stderr).strip()[:200])
cluster.settle(15)
print("status:", cluster.health())
read = [subprocess.run([BINARY, "read", "v", str(block)], capture_output=True).stdout for block in BLOCKS]
old, right = (sum(read[block] == content(block, generation) for block in BLOCKS) for generation in (1, 2))
verdict(
    right == len(BLOCKS),
    f"{len(BLOCKS) - right} of {len(BLOCKS)} acknowledged writes are lost, and {old} blocks have their old bytes",
)
