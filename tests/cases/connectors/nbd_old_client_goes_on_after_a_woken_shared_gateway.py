"""Another host's gateway with `--shared` is paused, so a default gateway gets the volume. That is later stopped under its client.
The shared one wakes, writes and is stopped. The default one starts again on its socket.
Must hold (N9): the shared one's write fails, or the old client, whose cache would undo it, is not served.
Usage: SCRIPT BINARY [control]. With `control` the shared gateway starts only after the default one has stopped."""

from nbd_rig import *

cluster()
oc("volume", "create", "disk", "--size", "64MiB", check=True)


def share():
    return gateway("other", "--shared") or sys.exit("set-up failed: " + last_words("other"))


if not CONTROL:
    other = share()
    other.send_signal(signal.SIGSTOP)
    time.sleep(5)
first = gateway("first") or sys.exit("set-up failed: " + last_words("first"))
old = client("first")
old.pwrite(b"first".ljust(4096), 0)
cached = bytearray(old.pread(4096, 0))
stop(first)

if CONTROL:
    other = share()
other.send_signal(signal.SIGCONT)
time.sleep(2)
write = "import nbd; h = nbd.NBD(); h.connect_unix('other.sock'); h.pwrite(b'other', 100); h.shutdown()"
if subprocess.run([sys.executable, "-c", write], capture_output=True).returncode:
    print("the shared gateway writes no more: " + last_words("other"))
    sys.exit(0)
stop(other)

if not gateway("first"):
    print("the gateway is refused: " + last_words("first"))
    sys.exit(0)
old = client("first")
cached[200:205] = b"later"
old.pwrite(cached, 0)
print("the old client is served, and the other host's write is", "there" if b"other" in old.pread(4096, 0) else "gone")
sys.exit(1)
