"""A kept copy of a moved shard holds a shrink up, and the operator must be told how to end that (docs/commands.md).

Steps: one block of volume v rots on both disks. Server 1 is replaced, and that move ends. Only then is another volume, w, shrunk.
Must hold: a grow is refused with the server's name and the way out, after which w grows and v has all its other blocks.
With `gone` server 1 has been stopped for good. With `snapshot` one of v has the lost block too.
"""

from spoiling import *


def add(number, *words):
    cluster.run("add-server", f"127.0.0.1:{7400 + number}", "--domain", f"d{number}", *words)
    cluster.file.write_text(re.sub(r"(?m)^metrics\w* = .*\n", "", cluster.file.read_text()))


cluster = Cluster(2, threads=1, shards=32)
cluster.boot(["v", "w"])
cluster.load("write", 0, 64)
cluster.load("write", 64, 128)
for name in cluster.servers:
    rot(DIR / name / "blocks", stored(DIR / name / "blocks")[7, 1])
cluster.load("read", 7, 8, threads=1)
if sys.argv[-1] == "snapshot":
    cluster.run("snapshot", "create", "v@a")
add(2, "--replaces", 1)
cluster.start("server-2")
cluster.run("drain", 1, "--wait", check=False)
cluster.run("volume", "resize", "w", "--size", "1GiB", "--yes")
refusal = cluster.run("volume", "resize", "w", "--size", "2GiB", check=False).stderr
ADVICE = "kept on server 1 ", "`onecopy lost-blocks`", "`onecopy recover`", "delete any snapshot"
if not all(words in refusal for words in ADVICE):
    verdict(False, f"no way out is named: {refusal}")
if sys.argv[-1] == "gone":
    cluster.stop("server-1")
    assert "declare-lost" in cluster.run("recover", "v", "--zeros", "--yes", check=False).stderr
    assert wait_for(lambda: not cluster.run("declare-lost", 1, "--yes", check=False).returncode, 20, 1)
cluster.run("recover", "v", "--zeros", "--yes")
if sys.argv[-1] == "snapshot":
    listed = cluster.run("lost-blocks", check=False).stdout
    assert "v@a" in listed, listed
    cluster.run("snapshot", "delete", "v@a", "--yes")
grows = wait_for(lambda: not cluster.run("volume", "resize", "w", "--size", "2GiB", check=False).returncode, 20, 1)
others = cluster.load("read", 0, 7) + cluster.load("read", 8, 128)
verdict(grows and others == {"done": 127}, f"w grows: {grows}; the other blocks of v: {dict(others)}")
