"""Two containers on one machine share the credentials' directory. Each has its own socket directory, at the same path.

Steps: A's gateway runs, so standby B's is refused. A's is restarted cleanly, and later dies. B has never had the volume, nor a client.
Must hold: N5. B's gateway takes over.
With `control` each container has its own ONECOPY_STATE."""

from small import *

make(3, "--threads", 1, "--shards", 24)
oc("volume", "create", "disk", "--size", "64MiB", check=True)
for name in ("run", "a", "b"):
    os.mkdir(name)


def gateway(name):
    own = {"ONECOPY_STATE": f"{DIR}/notes-{name}"} if sys.argv[-1] == "control" else {}
    inside = f"mount --bind {name} run && exec {BIN} nbd disk --exclusive --socket {DIR}/run/disk.sock"
    kid = spawn(
        name, "unshare", "-mu", "sh", "-c", f"hostname {name}; {inside}", stdout=subprocess.PIPE, env=os.environ | own
    )
    return kid if kid.stdout.readline().startswith(b"ready") else None


first = gateway("a")
if not first or gateway("b"):
    sys.exit("set-up failed: the wrong gateway runs")
stop(first)
kill(gateway("a"))
time.sleep(4)
standby = gateway("b") or gateway("b")
print("B took over" if standby else last_words("b"))
sys.exit(0 if standby else 1)
