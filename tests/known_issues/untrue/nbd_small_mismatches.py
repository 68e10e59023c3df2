"""Two small differences between the NBD gateway and docs/nbd.md or NBD's specification:
1. A write that SIGTERM overtakes must get ESHUTDOWN or no answer, and not EIO.
2. Writes that come before NBD_CMD_DISC must be carried out, even if the client closes without waiting.
Usage: SCRIPT BINARY. Exit 0 if both hold."""

from site_ import *

WRITE, DISC, EIO = 1, 2, 5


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

    def errors(self):
        try:
            while len(reply := self.input.read(16)) == 16:
                yield struct.unpack(">IIQ", reply)[1]
        except OSError:
            pass

    def close(self):
        self.input.close(), self.socket.close()


def gateway():
    process = spawn("gateway", BIN, "nbd", "v", "--socket", "v.sock", stdout=subprocess.PIPE)
    process.stdout.readline()
    return process


cluster()
oc("volume", "create", "v", "--size", "8MiB", check=True)
serving, dropped, eio = gateway(), 0, 0
for number in range(1, 11):
    client = Connection()
    [client.send(WRITE, block, stamp(number)) for block in range(200)]
    client.send(DISC), client.close()
    time.sleep(0.3)
    dropped += sum(oc("read", "v", block).stdout != stamp(number) for block in range(190, 200))
for _ in range(10):
    client = Connection()
    [client.send(WRITE, block, stamp(0)) for block in range(900)]
    stop(serving)
    eio += list(client.errors()).count(EIO)
    serving = gateway()
verdict(
    not (eio or dropped), f"EIO at SIGTERM: {eio} in 10 stops; writes before DISC dropped: {dropped} of the last 100"
)
