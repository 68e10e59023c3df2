"""With `--exclusive`, a later write must wait for the writes of a client that said DISC and closed.

Two connections are open. The newer writes 8 MiB, says DISC and closes. Only then does the older write the last of those
blocks, say DISC and close. Half the time the gateway is frozen meanwhile. In the control the older connection goes first.
"""

from nbd_rig import *

WRITE, DISC, SIZE = 1, 2, 8 * MIB


def request(command, offset=0, length=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, length)


def dial():
    link = socket.socket(socket.AF_UNIX)
    link.connect("a.sock")
    link.recv(18, socket.MSG_WAITALL)
    link.sendall(struct.pack(">I", 3) + b"IHAVEOPT" + struct.pack(">II", 1, 0))
    link.recv(10, socket.MSG_WAITALL)
    return link


def write_and_leave(link, offset, data):
    link.sendall(request(WRITE, offset, len(data)) + data + request(DISC))
    link.close()


cluster()
oc("volume", "create", "disk", "--size", "1GiB", check=True)
process = gateway("a", "--exclusive")
undone = 0
for attempt in range(10):
    older, newer = dial(), dial()
    first, second = (older, newer) if CONTROL else (newer, older)
    if is_frozen := attempt % 2:
        process.send_signal(signal.SIGSTOP)
    size = 65536 if is_frozen else SIZE
    write_and_leave(first, SIZE - size, b"1" * size)
    write_and_leave(second, SIZE - 8192, b"2" * 8192)
    process.send_signal(signal.SIGCONT)
    undone += client("a").pread(8192, SIZE - 8192) != b"2" * 8192
finish(undone, 10)
