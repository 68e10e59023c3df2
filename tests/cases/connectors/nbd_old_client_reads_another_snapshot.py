"""A gateway serves disk@nightly to a client that reconnects. It is stopped, the snapshot is taken anew, and it starts again on its socket.
Must hold: it refuses, as the client's caches are of another moment.
Usage: SCRIPT BINARY [control]. With `control` it serves a clone of the snapshot, which is made anew too."""

from nbd_rig import *

cluster()
oc("volume", "create", "disk", "--size", "64MiB", check=True)


def serve_anew(day):
    oc("write", "disk", 0, data=day.ljust(8192), check=True)
    oc("snapshot", "create", "disk@nightly", check=True)
    if CONTROL:
        oc("volume", "clone", "disk@nightly", "nightly", check=True)
    return gateway("reader", volume="nightly" if CONTROL else "disk@nightly")


first = serve_anew(b"monday") or sys.exit("set-up failed: " + last_words("reader"))
old = client("reader")
cached = old.pread(6, 0)
stop(first)
if CONTROL:
    oc("volume", "delete", "nightly", "--yes", check=True)
oc("snapshot", "delete", "disk@nightly", "--yes", check=True)
if not serve_anew(b"friday"):
    print("the gateway is refused: " + last_words("reader"))
    sys.exit(0)
print(f"the old client had read {cached.decode()!r}, and is served {client('reader').pread(6, 0).decode()!r}")
sys.exit(1)
