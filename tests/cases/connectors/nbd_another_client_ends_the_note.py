"""Host A has two clients of one exclusive gateway: QEMU's daemon with a mounted file system, and a tool that writes past its end.
The gateway is restarted while the file system is idle. The tool writes and leaves. The gateway is stopped, and host B takes over,
syncs 20 files and stops. A's gateway is started again, and A's database syncs a file.

Must hold: A's gateway is refused, as one of its clients never left, so a third host finds all of B's files.
With `control` the tool only reads."""

from nbd_rig import *

FILES = 20
cluster()
oc("volume", "create", "disk", "--size", "80MiB", check=True)


def sh(command, check=True):
    return subprocess.run(command, shell=True, check=check, capture_output=True, text=True)


def attach(host):
    while not (kid := gateway(host, "--exclusive")):
        time.sleep(0.5)
    return kid


def daemon(host):
    open(f"{host}.disk", "w").close()
    os.mkdir(host)
    kid = spawn(
        host,
        "qemu-storage-daemon",
        "--blockdev",
        f"nbd,node-name=d,server.type=unix,server.path={host}.sock,reconnect-delay=60,discard=unmap",
        "--export",
        f"fuse,id=d,node-name=d,mountpoint={host}.disk,writable=on,allow-other=off",
    )
    while not os.path.getsize(f"{host}.disk"):
        time.sleep(0.1)
    atexit.register(lambda: (kid.kill(), sh(f"umount -l {host}; umount -l {host}.disk", check=False)))
    return kid


def commit(host, name):
    return sh(f"yes {name} | head -c 8192 | dd of={host}/{name} conv=fsync && sync {host}", check=False).returncode == 0


gateway_a, daemon_a = attach("a"), daemon("a")
sh("mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 a.disk 64M && mount -o loop a.disk a")
commit("a", "first")
stop(gateway_a)
gateway_a = attach("a")
sh(f"qemu-io -f raw -c '{'read' if CONTROL else 'write'} 70M 8k' 'nbd+unix:///?socket=a.sock'")
time.sleep(0.3)
stop(gateway_a)
print("the note", "stands" if os.path.exists("a.sock.attached") else "is gone")

gateway_b, daemon_b = attach("b"), daemon("b")
sh("mount -o loop b.disk b")
if not all(commit("b", f"b{k}") for k in range(FILES)):
    sys.exit("set-up failed: host B does not have the volume")
sh("umount b")
time.sleep(1)
stop(daemon_b)
stop(gateway_b)

if gateway_a := gateway("a", "--exclusive"):
    print("the old host's next commit", "succeeds" if commit("a", "second") else "fails")
    sh("umount a", check=False)
    time.sleep(1)
    stop(gateway_a)
kill(daemon_a)

attach("c"), daemon("c")
sh("mount -o loop c.disk c")
lost = sum(sh(f"yes b{k} | head -c 8192 | cmp - c/b{k}", check=False).returncode != 0 for k in range(FILES))
sh("umount c")
print(f"{lost} of {FILES} synced files are lost")
sys.exit(1 if lost else 0)
