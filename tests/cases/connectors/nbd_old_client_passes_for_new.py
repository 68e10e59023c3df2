"""A client has used a volume through an exclusive gateway. That gateway ends, and another host writes. A new gateway then starts on the first socket.

Must hold: the old client, which reconnects, does not overwrite the other host's block. The argument says how it comes back:

- `relay`: the gateway was killed and its notes are gone, and the client is behind a relay that forks for each connection.
- `hung-up`: the same relay's link broke before the gateway was stopped in good order. No file is lost.
- `imported`: the gateway was killed and its notes are gone, and the volume was deleted and imported again. There is no relay.

With `control` the gateway is killed and keeps its notes."""

from nbd_rig import *

RELAY = """
import os, select, socket
listener = socket.create_server("relay.sock", family=socket.AF_UNIX)
print(flush=True)
while True:
    near, _ = listener.accept()
    if not os.fork():
        far = socket.socket(socket.AF_UNIX)
        far.connect("a.sock")
        while data := (source := select.select([near, far], [], [])[0][0]).recv(65536):
            (far if source is near else near).sendall(data)
        os._exit(0)
    near.close()
"""


def start_on(host):
    return gateway(host, "--exclusive", "--cache", "8MiB", env={**os.environ, "ONECOPY_STATE": f"{DIR}/state-{host}"})


def take_over(host):
    for _ in range(20):
        if kid := start_on(host):
            return kid
        time.sleep(0.5)
    sys.exit(f"set-up failed: {last_words(host)}")


how = sys.argv[2]
cluster()
oc("volume", "create", "disk", "--size", "1MiB", check=True)
spawn("relay", sys.executable, "-c", RELAY, stdout=subprocess.PIPE).stdout.readline()
way = "a" if how == "imported" else "relay"
first, old = take_over("a"), client(way)
old.pwrite(page(1), 0)
if how == "hung-up" and not CONTROL:
    del old
    time.sleep(1)
    stop(first)
else:
    kill(first)
    if not CONTROL:
        os.remove("a.sock.attached")
        shutil.rmtree("state-a")
if how == "imported":
    time.sleep(4)
    oc("volume", "detach", "disk", check=True)
    oc("volume", "export", "disk", "backup", check=True)
    oc("volume", "delete", "disk", "--yes", check=True)
    oc("volume", "import", "disk", "backup", check=True)

other, new = take_over("b"), client("b")
new.pwrite(page(2), 0)
new.shutdown()
stop(other)

if again := start_on("a"):
    try:
        client(way).pwrite(page(1), 0)
    except nbd.Error:
        print("the old client is turned away")
    stop(again)
is_kept = oc("read", "disk", 0, check=True).stdout == page(2)
print("the other host's block is", "kept" if is_kept else "overwritten")
sys.exit(0 if is_kept else 1)
