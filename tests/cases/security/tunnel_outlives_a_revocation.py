"""A revoked or expired credential loses its connections, those through which it has a server relay too (docs/security.md, X3, X7).

Steps: credential `old` has server 0 open a tunnel to server 1. Inside it, a valid credential greets server 1, as the tunnel would
otherwise end with that handshake's 2 s. `old` is revoked, and the command exits 0.
Must hold: 5 s later the tunnel carries nothing. With `control` the inner credential is the revoked one.
"""

from limited import *


cluster_on_hosts()
oc("volume", "create", "mine", "--size", "8MiB", check=True)
old, new = issue("old", "mine", "--read-only"), issue("new", "mine", "--read-only")
seen = cluster_map(new)
block = next(it for it in range(0, 1024, 16) if locate(seen, "mine", it)[1].primary[0] == 1)
outer = wire.Link.dial(old, 7400)
outer.send(v(*wire.BUILD, wire.cluster_id(), 0, 3, 1))
assert outer.receive()[0] == 1
plain = socket.socket(fileno=os.dup(outer.tls.fileno()))
plain.settimeout(5)
inner = wire.Link((old if CONTROL else new).wrap_socket(plain, server_hostname="onecopy"))
inner.send(v(*wire.BUILD, wire.cluster_id(), 0, 0, 1, 1) + wire.text("") + v(0, 0))
assert inner.receive()[0] == 1
assert ask(inner, request(seen, "mine", block, SCAN)).kind == "Block"
oc("credential", "revoke", old.serial, check=True)
time.sleep(5)
try:
    answer = ask(inner, request(seen, "mine", block, SCAN)).kind
except (OSError, EOFError):
    answer = None
verdict(
    answer is None, f"5 s after its opener was revoked, the tunnel {'still carries reads' if answer else 'is closed'}"
)
