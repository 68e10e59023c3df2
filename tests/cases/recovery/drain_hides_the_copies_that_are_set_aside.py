"""`drain --wait` says to erase a disk that has the only good copies of set-aside blocks, and `recover` no longer asks it.

Six blocks have rotted on server 1 or 2, and server 0 misreads them. The operator gives them up with `recover --zeros`,
which sets the copies aside, and drains the bad host. It goes on running, and its fault is then mended.
Must hold (G14, M2): copies stay set aside until `--free`, and `--undo` puts the lost version back if a disk can read it.
So the undo brings the blocks back, or else the drain has not called the disk unneeded. The control leaves the drain out.
Usage: SCRIPT BINARY [control]
"""

from disks import *

IS_CONTROL = sys.argv[-1] == "control"
signal.alarm(110)
cluster = Cluster(3, ram="8MiB")
cluster.boot(size="2MiB")
for block in range(0, 256, 8):
    prelude.oc("write", "v", block, data=contents(block, 1), check=True)
time.sleep(1)
found = [places(cluster.data(name)) for name in cluster.servers]
BLOCKS = [block for block in range(0, 256, 8) if found[0].get((block, 1))][:6]


def flip_on(*servers):
    for path, at in (spot for k in servers for block in BLOCKS for spot in found[k].get((block, 1), ())):
        flip(path, at + 100)


def held():
    def kind(block):
        named = {bytes(BLOCK): "zeros", contents(block, 1): "the acknowledged bytes"}
        return named.get(prelude.oc("read", "v", block).stdout, "unreadable")

    return dict(Counter(map(kind, BLOCKS)))


def show(*words):
    done = prelude.oc(*words)
    print(f"$ onecopy {' '.join(map(str, words))}   [exit {done.returncode}]\n{done.text}")
    return done


def gives_up():
    for server in range(3):
        cluster.run("clear-suspect", server, check=False)
    cluster.run("recover", "v", "--zeros", "--yes", check=False)
    return held() == {"zeros": len(BLOCKS)}


flip_on(0, 1, 2)
assert held() == {"unreadable": len(BLOCKS)}, "set-up failed"
assert wait_for(gives_up, 40, 1), "set-up failed"
assert cluster.settle(30), "set-up failed"
may_erase = not IS_CONTROL and not show("drain", 0, "--wait").returncode
flip_on(0)
show("recover", "v")
show("recover", "v", "--undo", "--yes")
after = held()
verdict(after == {"the acknowledged bytes": len(BLOCKS)}, f"told to erase server 0: {may_erase}; after the undo {after}")
