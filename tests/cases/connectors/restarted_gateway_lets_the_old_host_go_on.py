"""With --exclusive, a host that another has taken a volume from must not go on writing it from its old caches.

Needs qemu-storage-daemon, /dev/fuse and loop devices.
Steps: host A mounts the volume by the recipe in docs/nbd.md, and its gateway dies. Host B takes over, syncs 20 files, and stops in good
order. A's supervisor has been starting the gateway again all along, and is refused only while B runs. A's database then syncs one file, and stops.
Must hold: "a commit that it has synced outlives its host" (docs/nbd.md), so a third host finds all of B's files.
With `control` host A is rebooted before its gateway runs again, as the manual demands.
"""

from small import *

FILES = 20
make(3, "--threads", 1, "--shards", 24)
oc("volume", "create", "disk", "--size", "64MiB", check=True)


def sh(command, check=True):
    return subprocess.run(command, shell=True, check=check, capture_output=True, text=True)


def gateway(host):
    """None if it is refused."""
    kid = spawn(
        host, BIN, "nbd", "disk", "--socket", f"{host}.sock", "--cache", "8MiB", "--exclusive", stdout=subprocess.PIPE
    )
    return kid if kid.stdout.readline().startswith(b"ready") else None


def daemon(host):
    open(f"{host}.disk", "w").close()
    os.mkdir(host)
    kid = spawn(
        host,
        "qemu-storage-daemon",
        "--blockdev",
        f"nbd,node-name=d,server.type=unix,server.path={host}.sock,reconnect-delay=60",
        "--export",
        f"fuse,id=d,node-name=d,mountpoint={host}.disk,writable=on,allow-other=off",
    )
    while not os.path.getsize(f"{host}.disk"):
        time.sleep(0.1)
    atexit.register(lambda: (kid.kill(), sh(f"umount -l {host}; umount -l {host}.disk", check=False)))
    return kid


def commit(host, name):
    return sh(f"yes {name} | head -c 8192 | dd of={host}/{name} conv=fsync && sync {host}", check=False).returncode == 0


gateway_a, daemon_a = gateway("a"), daemon("a")
sh("mkfs.ext4 -q -b 4096 a.disk && mount -o loop a.disk a")
commit("a", "first")
kill(gateway_a)

while not (gateway_b := gateway("b")):
    time.sleep(0.5)
daemon_b = daemon("b")
sh("mount -o loop b.disk b")
if gateway("a") or not all(commit("b", f"b{k}") for k in range(FILES)):
    sys.exit("set-up failed: host B does not have the volume")
sh("umount b")
time.sleep(1)
stop(daemon_b)
stop(gateway_b)

if sys.argv[-1] == "control":
    kill(daemon_a)
if gateway_a := gateway("a"):
    print("the old host's next commit", "succeeds" if commit("a", "second") else "fails")
    sh("umount a", check=False)
    time.sleep(1)
    stop(gateway_a)
kill(daemon_a)

gateway("c"), daemon("c")
sh("mount -o loop c.disk c")
lost = sum(sh(f"yes b{k} | head -c 8192 | cmp - c/b{k}", check=False).returncode != 0 for k in range(FILES))
sh("umount c")
print("e2fsck gives", sh("e2fsck -fn c.disk", check=False).returncode)
print(f"{lost} of {FILES} synced files are lost")
sys.exit(1 if lost else 0)
