"""A gateway runs in a container, and QEMU outside it. The container dies, and is made again with an empty socket directory
and a new host name or boot id, as a restarted pod is. Meanwhile another host has had the volume, and has synced 20 files.

Must hold: the old host commits nothing more. A third host mounts the volume with no operator's word, and finds all 20 files.
The argument says what is new: `name`, `boot`, or `blind` for a new name and a process namespace that hides QEMU.
With `control` the container keeps its host name and boot id."""

import uuid

from small import *

FILES = 20
make(3, "--threads", 1, "--shards", 24)
oc("volume", "create", "disk", "--size", "64MiB", check=True)


def sh(command, check=True):
    return subprocess.run(command, shell=True, check=check, capture_output=True, text=True)


def gateway(host, name, new="name"):
    os.makedirs(f"run-{host}", exist_ok=True)
    inside = f"hostname {name}; exec {BIN} nbd disk --exclusive --cache 8MiB --socket {DIR}/run-{host}/disk.sock"
    if new == "boot":
        inside = f"echo {uuid.uuid4()} > boot; mount --bind boot /proc/sys/kernel/random/boot_id || exit; {inside}"
    namespaces = ["-um", *["--pid", "--kill-child", "--mount-proc"] * (new == "blind")]
    kid = spawn(host, "unshare", *namespaces, "sh", "-c", inside, stdout=subprocess.PIPE)
    return kid if kid.stdout.readline().startswith(b"ready") else None


def take_over(host, name):
    for _ in range(20):
        if kid := gateway(host, name):
            return kid
        time.sleep(0.5)
    sys.exit(f"host {host} cannot have the volume: {last_words(host)}")


def daemon(host):
    open(f"{host}.disk", "w").close()
    os.mkdir(host)
    disk = f"nbd,node-name=d,server.type=unix,server.path=run-{host}/disk.sock,reconnect-delay=10"
    export = f"fuse,id=d,node-name=d,mountpoint={host}.disk,writable=on,allow-other=off"
    kid = spawn(host, "qemu-storage-daemon", "--blockdev", disk, "--export", export)
    while not os.path.getsize(f"{host}.disk"):
        if kid.poll() is not None:
            sys.exit(f"host {host}'s daemon was turned away: {last_words(host)}")
        time.sleep(0.1)
    atexit.register(lambda: (kid.kill(), sh(f"umount -l {host}; umount -l {host}.disk", check=False)))
    return kid


def commit(host, name):
    return sh(f"yes {name} | head -c 8192 | dd of={host}/{name} conv=fsync && sync {host}", check=False).returncode == 0


first, daemon_a = gateway("a", "pod-1"), daemon("a")
sh("mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 a.disk && mount -o loop a.disk a")
commit("a", "first")
kill(first)
shutil.rmtree("run-a")

other, daemon_b = take_over("b", "other"), daemon("b")
sh("mount -o loop b.disk b")
assert all(commit("b", f"b{k}") for k in range(FILES)), "set-up failed"
sh("umount b")
time.sleep(1)
stop(daemon_b)
stop(other)

new = sys.argv[-1]
if again := gateway("a", "pod-1" if new == "control" else "pod-2", new):
    has_written = commit("a", "second")
    sh("umount a", check=False)
    # Whether that costs a file depends on where the blocks fall.
    if has_written:
        sys.exit("the old host has committed from its outdated caches")
    time.sleep(1)
    kill(again)
else:
    print("the new gateway is refused")
kill(daemon_a)

# Its gateway is restarted under the mount, and must know the daemon again.
third, _ = take_over("c", "third"), daemon("c")
sh("mount -o loop c.disk c")
stop(third)
take_over("c", "third")
assert commit("c", "last"), "the third host's daemon was turned away after a restart"
lost = sum(sh(f"yes b{k} | head -c 8192 | cmp - c/b{k}", check=False).returncode != 0 for k in range(FILES))
sh("umount c")
print(f"e2fsck gives {sh('e2fsck -fn c.disk', check=False).returncode}; {lost} of {FILES} synced files are lost")
sys.exit(1 if lost else 0)
