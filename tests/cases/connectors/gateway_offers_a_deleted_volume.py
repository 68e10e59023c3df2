"""A gateway whose volume has been deleted must not offer it as an empty disk, of which a copy succeeds.

Steps: a gateway serves `db`. The volume is deleted, and imported again under its name, as when a backup is put back. 3 s later
`qemu-img convert` copies the disk through the gateway.
Must hold: the copy fails, or is the volume's (R5: no call on a deleted volume succeeds). With `control` the volume is left alone.
"""

from ops import *

cluster_on_hosts()
data = image(512, 1)
oc("volume", "import", "db", "-", data=data, check=True)
gateway = spawn("nbd", BIN, "nbd", "db", "--shared", "--socket", "nbd.sock", "--cache", "8MiB")
until(lambda: os.path.exists("nbd.sock"), 10)
if sys.argv[-1] != "control":
    oc("volume", "delete", "db", "--yes", check=True)
    oc("volume", "import", "db", "-", data=data, check=True)
time.sleep(3)
done = subprocess.run("qemu-img convert -f raw -O raw nbd+unix:///?socket=nbd.sock copy".split())
copied = b"" if done.returncode else open("copy", "rb").read()
print("the gateway", "runs" if gateway.poll() is None else "has ended", "and last said:", last_words("nbd"))
verdict(
    done.returncode or copied == data,
    f"qemu-img exits with {done.returncode}, and has copied {len(copied)} of {len(data)} bytes",
)
