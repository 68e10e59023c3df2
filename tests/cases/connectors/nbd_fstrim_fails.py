"""ext4 is mounted by the recipe in docs/nbd.md, with QEMU 10, and `fstrim` is run twice.

Must hold: it succeeds, as the manual implies for `discard=unmap`.
With `control` the server is qemu-nbd, on a file."""

from nbd_rig import *


def sh(command):
    return subprocess.run(command, shell=True).returncode


if CONTROL:
    sh("truncate -s 64M image")
    spawn("a", "qemu-nbd", "-f", "raw", "-t", "-e", 4, "--discard=unmap", "-k", f"{DIR}/a.sock", "image")
    time.sleep(2)
else:
    cluster()
    oc("volume", "create", "disk", "--size", "64MiB", check=True)
    gateway("a", "--exclusive")
print("the server offers fast zeros:", client("a").can_fast_zero())
sh("mkdir a; touch a.disk")
blockdev = "nbd,node-name=d,server.type=unix,server.path=a.sock,reconnect-delay=60,discard=unmap"
spawn(
    "a",
    "qemu-storage-daemon",
    "--blockdev",
    blockdev,
    "--export",
    "fuse,id=d,node-name=d,mountpoint=a.disk,writable=on",
)
while not os.path.getsize("a.disk"):
    time.sleep(0.1)
if sh("mkfs.ext4 -q -b 4096 a.disk && mount -o loop a.disk a"):
    sys.exit("set-up failed: no mount")
code = sh("fstrim -v a; head -c 9M /dev/urandom > a/f; sync -f a; rm a/f; sync -f a; fstrim -v a")
sh("umount a; sleep 1")
sys.exit(1 if code else 0)
