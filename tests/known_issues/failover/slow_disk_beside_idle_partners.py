"""One slow disk keeps its shards if its partners' disks have an ordinary latency, and few reads at a time.

Each of three disks takes 5 ms for a read. One slows to 150 operations a second, or to as many as a further argument says
(0 leaves it alone). Three nodes each scan 250 blocks a second for 20 s.

Must hold: no call takes over 5 s."""

from hosts import *

BLOCKS, SECONDS = 16384, 20
rig = Rig(3, 3, ram="4MiB", start=False, poll="0s", flash_latency="5ms")
file = rig.env["ONECOPY_CLUSTER"]
settings = "threads = 1\n" + re.sub(r"(?m)^(threads|metrics) = .*\n", "", open(file).read())
open(file, "w").write(settings)

program, mount, backing = f"{rig.tmp}/slowfs", f"{rig.dir}/server-2", f"{rig.dir}/backing"
sh("cc", "-O2", f"{HERE}/slowfs.c", "-o", program, *sh("pkg-config", "--cflags", "--libs", "fuse3").stdout.split())
os.mkdir(mount, 0o700)
os.mkdir(backing, 0o700)
file_system = subprocess.Popen([program, backing, mount])
rig.kids.append(file_system)
rig.mounts.append(mount)
while not os.path.ismount(mount):
    if file_system.poll() is not None:
        sys.exit("set-up failed: cannot mount a FUSE file system")
    time.sleep(0.1)

rig.start()
rig.run("volume", "create", "v", "--size", "1GiB")
rig.fill(BLOCKS)
while not rig.ask("status").get("settled"):
    time.sleep(0.3)
load = dict(SCAN=1, RATE=250, DEPTH=1024, WRITES=0, BLOCKS=BLOCKS, SECS=SECONDS + 4, CACHE=16 << 20)
nodes = [rig.load(ME=k + 1, LOG=f"{rig.tmp}/ops{k}", **load) for k in range(3)]
time.sleep(2)
before = rig.changes()
os.setxattr(mount, "user.slow", f"0 0 {sys.argv[2] if sys.argv[2:] else 150}".encode())
time.sleep(SECONDS)
changes, seen = rig.changes() - before, rig.ask("status")
os.setxattr(mount, "user.slow", b"0 0 0")
errors = sum(rig.done(node)["errors"] for node in nodes)
longest = max(call[3] - call[2] for k in range(3) for call in history(f"{rig.tmp}/ops{k}"))
verdict(
    longest <= 5 and not errors,
    f"the longest call took {longest:.1f} s; {errors} errors, {changes} changes of members, status {seen.get('verdict')}",
)
