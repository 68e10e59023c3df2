"""A gateway of disk@nightly is restarted under a client, which reconnects, reads on, disconnects and exits. The gateway is then stopped.
The next night the snapshot is taken anew, and the gateway starts on its socket.
Must hold (docs/nbd.md): the note has lapsed, as each client's process has left of its own accord, so the gateway starts.
Usage: SCRIPT BINARY [control]. With `control` the gateway is not restarted under the client."""

from nbd_rig import *

READER = """
import nbd, sys
for _ in sys.stdin:
    handle = nbd.NBD(); handle.connect_unix('reader.sock'); print(len(handle.pread(4096, 0)), flush=True)
handle.shutdown()
"""

cluster()
oc("volume", "create", "disk", "--size", "64MiB", check=True)
oc("snapshot", "create", "disk@nightly", check=True)


def serve():
    return gateway("reader", volume="disk@nightly")


def connect():
    reader.stdin.write(b"\n"), reader.stdin.flush()
    reader.stdout.readline() or sys.exit("set-up failed: " + last_words("client"))


first = serve() or sys.exit("set-up failed: " + last_words("reader"))
reader = spawn("client", sys.executable, "-c", READER, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
connect()
if not CONTROL:
    stop(first)
    first = serve() or sys.exit("set-up failed: " + last_words("reader"))
    connect()
reader.stdin.close()
reader.wait() == 0 or sys.exit("set-up failed: " + last_words("client"))
stop(first)

oc("snapshot", "delete", "disk@nightly", "--yes", check=True)
oc("snapshot", "create", "disk@nightly", check=True)
starts = serve()
print("the gateway starts" if starts else "no client is left, but the gateway is refused: " + last_words("reader"))
sys.exit(0 if starts else 1)
