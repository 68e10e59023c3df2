"""The three coordinators are moved to new addresses, one at a time, while an NBD gateway runs. Its cluster file is kept current.

Must hold: the running gateway follows them. Block status and a trim of the nearly empty 64 GiB volume take seconds, as they did before.
The control moves only two.
"""

from loaded import *

URL, PATIENCE = f"nbd+unix:///?socket={DIR}/nbd.sock", 40


def move_coordinator(old, new):
    command = spawn("add-coordinator", BIN, "add-coordinator", f"127.0.0.1:{7300 + new}", "--replaces", old)
    while not os.path.exists("cluster.toml.next") and command.poll() is None:
        time.sleep(0.05)
    time.sleep(0.5)
    coordinators[new] = spawn(
        f"coordinator-{new}",
        BIN,
        "coordinator",
        "--id",
        new,
        "--data",
        f"coordinator-{new}",
        "--cluster",
        "cluster.toml.next",
    )
    if command.wait():
        sys.exit("set-up failed: " + log("add-coordinator"))
    stop(coordinators.pop(old), how=signal.SIGTERM), settle(30)


def seconds(*command):
    """None if it fails or does not end."""
    began, process = time.monotonic(), spawn("qemu", *command)
    try:
        return None if process.wait(PATIENCE) else round(time.monotonic() - began, 1)
    except subprocess.TimeoutExpired:
        stop(process)


def times():
    trims = [word for at in range(1, 64) for word in ("-c", f"discard {at}G 1G")]
    return {
        "a read": seconds("qemu-io", "-f", "raw", "-c", "read 0 64k", URL),
        "block status": seconds("qemu-img", "map", "--output=json", "-f", "raw", URL),
        "a trim of 63 GiB": seconds("qemu-io", "-f", "raw", "-d", "unmap", *trims, URL),
    }


boot(3, threads=1)
oc("volume", "resize", "v", "--size", "64GiB", "--yes", check=True)
fill(100)
spawn("nbd", BIN, "nbd", "v", "--shared", "--socket", "nbd.sock", "--cache", "8MiB")
while not os.path.exists("nbd.sock"):
    time.sleep(0.05)
before = times()
for k in range(2 if sys.argv[-1] == "control" else 3):
    move_coordinator(k, k + 3)
after = times()
verdict(
    None not in after.values(),
    f"seconds before: {before}; afterwards, with {health()}: {after}, where None is over {PATIENCE}",
)
