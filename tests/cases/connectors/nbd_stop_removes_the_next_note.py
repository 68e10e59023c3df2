"""A stopping `--exclusive` gateway must not remove the note of the next gateway on its socket.

The first is paused after its detach, while it waits for the servers to hear of that. A frozen server only widens that
moment. In the control it is not paused.
"""

from nbd_rig import *


def eventually(name):
    for _ in range(20):
        if started := gateway(name, "--exclusive"):
            return started
        time.sleep(0.5)
    sys.exit("set-up failed: " + last_words(name))


_, servers = cluster()
oc("volume", "create", "disk", "--size", "1GiB", check=True)
first = eventually("a")
attached = oc("volume", "list", "--json").stdout
servers[1].send_signal(signal.SIGSTOP)
first.terminate()
while oc("volume", "list", "--json").stdout == attached:
    pass
if not CONTROL:
    first.send_signal(signal.SIGSTOP)
servers[1].send_signal(signal.SIGCONT)
if CONTROL:
    first.wait()
if not (second := gateway("a", "--exclusive")):
    first.send_signal(signal.SIGCONT)
    first.wait()
    second = eventually("a")
host_a = client("a")
host_a.pwrite(b"A" * 8192, 0)
first.send_signal(signal.SIGCONT)
first.wait()
print("the running gateway's note exists:", os.path.exists("a.sock.attached"))

kill(second)
other = eventually("b")
client("b").pwrite(b"B" * 8192, 0)
stop(other)
is_let_in = gateway("a", "--exclusive") is not None
print("the outdated host is let in:", is_let_in)
finish(int(is_let_in), 1)
