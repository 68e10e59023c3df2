"""The manual's commands for "An unpatched database" are a host's start script. Its gateway dies under a running database, and the
script is run again, as the manual says for a new host. So a second daemon mounts the volume through the one gateway.

Must hold: the second mount is refused, or every synced file survives.
With `control` only the gateway is started again."""

from pathlib import Path

from nbd_rig import *

MANUAL = (Path(__file__).parents[3] / "docs/nbd.md").read_text()
FILES = 20
cluster()
oc("volume", "create", "disk", "--size", "64MiB", check=True)


def sh(command):
    done = subprocess.run(command, shell=True, stdout=open("sh.log", "a"), stderr=subprocess.STDOUT)
    return done.returncode


def mount(host):
    """Runs the manual's lines after the gateway's."""
    lines = MANUAL[MANUAL.index("touch /run/disk") :].partition("```")[0]
    lines = lines.replace("/run/disk.", f"{DIR}/{host}.").replace("/run/disk", f"{DIR}/{host}.disk")
    return sh(f"mkdir -p {host}\n" + lines.replace("/srv/db", host))


def end_daemons():
    sh("for it in *.pid; do kill $(cat $it); done; sleep 1")


def commit(folder, name):
    file = os.open(name, os.O_WRONLY | os.O_CREAT, dir_fd=folder)
    os.write(file, name.encode() * 1000)
    os.fsync(file), os.close(file), os.fsync(folder)
    return name


atexit.register(lambda: (sh("umount a; umount a; umount c"), end_daemons()))
first = gateway("a", "--exclusive")
if mount("a"):
    sys.exit("set-up failed: " + last_words("sh", 3))
database = os.open("a", os.O_RDONLY)  # as a database's working directory
synced = [commit(database, "early")]
kill(first)
while not (second := gateway("a", "--exclusive")):
    time.sleep(0.5)
if not CONTROL:
    print("the script's second run exits with", mount("a"))
by_path = os.open("a", os.O_RDONLY)
for k in range(FILES):
    synced += [commit(database, f"old{k}"), commit(by_path, f"new{k}")]
os.close(database), os.close(by_path)
sh("umount a; umount a; sleep 1")
end_daemons()
stop(second)

gateway("c", "--exclusive")
mount("c")


def survives(name):
    try:
        return open(f"c/{name}", "rb").read() == name.encode() * 1000
    except OSError:
        return False


lost = sum(not survives(name) for name in synced)
print(f"{lost} of {len(synced)} synced files are lost")
sys.exit(1 if lost else 0)
