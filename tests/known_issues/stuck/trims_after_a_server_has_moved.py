"""A running gateway asks a moved server's old address which blocks hold data, so its long trims visit every block.

Server 2 moves by the runbook, and 16 GiB of a nearly empty volume are trimmed. With the further argument `control`, the same
steps leave the address as it is.

Must hold: the trim ends within 5 s."""

from site_ import *

import tomllib

TRIM, GIBS = 4, 16


def trim():
    """How many GiB were trimmed before giving up at 20 s, and the time that took."""
    with socket.socket(socket.AF_UNIX) as link, link.makefile("rb") as answers:
        link.connect("v.sock")
        answers.read(18)
        link.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
        answers.read(10)
        began, done = time.monotonic(), 0
        while done < GIBS and time.monotonic() - began < 20:
            link.sendall(struct.pack(">IHHQQI", 0x25609513, 0, TRIM, done, done << 30, 1 << 30))
            assert answers.read(16)[4:8] == bytes(4)
            done += 1
        return done, time.monotonic() - began


cluster()
oc("volume", "create", "v", "--size", f"{GIBS}GiB", check=True)
node = Node("v")
assert all(node.write(block, stamp(1)) for block in range(256))
spawn("gateway", BIN, "nbd", "v", "--socket", "v.sock", stdout=subprocess.PIPE).stdout.readline()
_, before = trim()
oc("ok-to-stop", 2, check=True)
stop(SERVERS[2])
if "control" not in sys.argv:
    text = open("cluster.toml").read()
    head, _, tail = text.rpartition(tomllib.loads(text)["server"][2]["address"])
    open("cluster.toml", "w").write(f"{head}127.0.0.9:7409{tail}")
oc("update-servers", "--yes", check=True)
start("server", 2)
assert settle(60)
time.sleep(2)
done, after = trim()
verdict(after < 5, f"{GIBS} GiB took {before:.1f} s before the move, and {done} GiB took {after:.1f} s after it")
