"""NBD's specification has writes that come before NBD_CMD_DISC carried out, even if the client closes without waiting.
Usage: SCRIPT BINARY. Exit 0 if that holds."""

from site_ import *

WRITE, DISC = 1, 2


class Connection:
    def __init__(self):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect("v.sock")
        self.input = self.socket.makefile("rb")
        self.input.read(18)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
        self.input.read(10)

    def send(self, command, block=0, data=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 0, block * BLOCK, len(data)) + data)

    def close(self):
        self.input.close(), self.socket.close()


def gateway():
    process = spawn("gateway", BIN, "nbd", "v", "--shared", "--socket", "v.sock", stdout=subprocess.PIPE)
    process.stdout.readline()
    return process


cluster()
oc("volume", "create", "v", "--size", "8MiB", check=True)
serving, dropped = gateway(), 0
for number in range(1, 11):
    client = Connection()
    [client.send(WRITE, block, stamp(number)) for block in range(200)]
    client.send(DISC), client.close()
    time.sleep(0.3)
    dropped += sum(oc("read", "v", block).stdout != stamp(number) for block in range(190, 200))
verdict(not dropped, f"writes before DISC dropped: {dropped} of the last 100")
