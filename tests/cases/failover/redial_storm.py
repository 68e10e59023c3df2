"""500 nodes dial a cluster on one core. After all servers restart, the nodes should have found them again within 40 s.
Usage: SCRIPT BINARY. Exit 0 if that holds."""

from hosts import *

cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores[:1])
rig = Rig(servers=3, start=False)
path = rig.env["ONECOPY_CLUSTER"]
text = "threads = 8\n" + re.sub(r"(?m)^threads = .*\n", "", open(path).read())
open(path, "w").write(text)
rig.start()
rig.run("volume", "create", "v", "--size", "1GiB")
rig.fill(4096)
os.sched_setaffinity(0, cores[1:])
preload = rig.tmp + "/own_address.so"
sh("cc", "-shared", "-fPIC", HERE + "/own_address.c", "-o", preload)
for k in range(500):
    source = f"127.1.{k // 200}.{k % 200 + 1}"
    rig.load(ME=k + 1, RATE=1, WRITES=0.2, CACHE=1 << 18, SECS=200, LD_PRELOAD=preload, SOURCE=source)
    time.sleep(0.02)
time.sleep(8)


def settles(seconds):
    end = time.monotonic() + seconds
    while not (settled := rig.ask("status").get("settled")) and time.monotonic() < end:
        time.sleep(0.3)
    return settled


if not settles(30):
    verdict(False, "the cluster was not whole 30 s after the nodes had first dialled")
for k in range(3):
    rig.srv[k].kill()
time.sleep(2)
for k in range(3):
    rig.server(k)
time.sleep(40)
links = min(len(os.listdir(f"/proc/{rig.srv[k].pid}/fd")) for k in range(3))
verdict(links >= 4000 and settles(0), f"after 40 s a server had {links} files open, for 4000 links")
