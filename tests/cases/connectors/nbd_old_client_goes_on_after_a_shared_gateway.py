"""A default gateway is stopped under its client, as for an upgrade. Meanwhile another host writes the volume through a gateway with
`--shared`, as the refusal of a second gateway suggests, and stops that. The first gateway starts again on its socket.
Must hold (N9): it does not serve the old client, whose cache would undo the other host's write.
Usage: SCRIPT BINARY [control]. With `control` the other host's gateway is a default one."""

from nbd_rig import *

cluster()
oc("volume", "create", "disk", "--size", "64MiB", check=True)
first = gateway("first")
old = client("first")
old.pwrite(b"first".ljust(4096), 0)
cached = bytearray(old.pread(4096, 0))
stop(first)

other = gateway("other", *([] if CONTROL else ["--shared"])) or sys.exit("set-up failed: " + last_words("other"))
write = "import nbd; h = nbd.NBD(); h.connect_unix('other.sock'); h.pwrite(b'other', 100); h.shutdown()"
subprocess.run([sys.executable, "-c", write], check=True)
stop(other)

if not gateway("first"):
    print("the gateway is refused: " + last_words("first"))
    sys.exit(0)
old = client("first")
cached[200:205] = b"later"
old.pwrite(cached, 0)
print("the old client is served, and the other host's write is", "there" if b"other" in old.pread(4096, 0) else "gone")
sys.exit(1)
