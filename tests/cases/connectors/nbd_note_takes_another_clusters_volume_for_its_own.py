"""A shared gateway is stopped under its client. The cluster is lost, and a backup of the volume is imported into a new one.
The gateway starts again on its socket.
Must hold: it refuses, as the volume has been replaced under a client.
Usage: SCRIPT BINARY [control]. With `control` the backup is imported into the same cluster."""

from nbd_rig import *

coordinators, servers = cluster()
oc("volume", "create", "disk", "--size", "64MiB", check=True)
first = gateway("first", "--shared")
old = client("first")
old.pwrite(b"old".ljust(8192), 0)
oc("volume", "export", "disk", "backup", check=True)
old.pwrite(b"new".ljust(8192), 0)
stop(first)

if CONTROL:
    oc("volume", "delete", "disk", "--yes", check=True)
else:
    kill(*coordinators, *servers)
    subprocess.run("rm -r cluster.toml credentials server-? coordinator-?", shell=True, check=True)
    cluster()
oc("volume", "import", "disk", "backup", check=True)
if not gateway("first", "--shared"):
    print("the gateway is refused: " + last_words("first"))
    sys.exit(0)
print(f"the old client had written 'new', and is served {client('first').pread(3, 0).decode()!r}")
sys.exit(1)
