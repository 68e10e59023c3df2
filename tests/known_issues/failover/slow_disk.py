"""One of four servers has a disk that is slow, but never hangs, for 40 s under load.

Usage: SCRIPT BINARY [sync|ops|control]. `sync`: each sync takes 200 to 600 ms. `ops`: the disk does 60 operations a second.
The servers have 4 MiB of RAM each, so that reads reach the disk. DEPTH sets how many calls a node has in flight. Needs libfuse3-dev.
Must hold: no call fails, is wrong or takes over 5 s, and the cluster is whole again afterwards."""

from under_load import *

mode = (sys.argv[2:] or ["ops"])[0]
rig = Rig(4, 3, hosts=True, ram="4MiB", start=False, poll="0s")
program, mount, backing = f"{rig.tmp}/slowfs", f"{rig.dir}/server-3", f"{rig.dir}/backing"
flags = sh("pkg-config", "--cflags", "--libs", "fuse3").stdout.split()
sh("cc", "-O2", os.path.join(os.path.dirname(os.path.abspath(__file__)), "slowfs.c"), "-o", program, *flags)
os.mkdir(mount, 0o700), os.mkdir(backing, 0o700)
rig.kids.append(subprocess.Popen([program, backing, mount]))
rig.mounts.append(mount)
while not os.path.ismount(mount):
    time.sleep(0.1)
rig.start()


def heal():
    os.setxattr(mount, "user.slow", b"0 0 0")
    print("disk operations that were delayed:", int(os.getxattr(mount, "user.slow")))


rule = {"sync": b"200 600 0", "ops": b"0 0 60", "control": b"0 0 0"}[mode]
judge(rig, mode, lambda: os.setxattr(mount, "user.slow", rule), heal)
