"""One read-only credential cannot stop the cluster, and can always be revoked (docs/security.md, X2, X3, X4).

Steps: one connection to each coordinator, with a read-only credential, sends `Resume` again and again for up to 40 s. That message
gets no answer. A node of another volume writes meanwhile, and after 8 s an administrator revokes the credential.
Must hold: no write takes over 5 s, and `credential revoke` exits 0.
With `control` the connections send `Ping` just as fast, and read the answers, which keeps the coordinators as busy.
"""

from limited import *

import threading

cluster_on_hosts()
for name in ("mine", "other"):
    oc("volume", "create", name, "--size", "64MiB", check=True)
tls = issue("reports", "mine", "--read-only")
frames, end = (struct.pack("<I", 1) + v(2 if CONTROL else 5)) * 3000, time.monotonic() + 40


def stream(link):
    while time.monotonic() < end:
        link.tls.settimeout(30)
        link.tls.sendall(frames)
        link.tls.settimeout(0)
        try:
            while link.tls.recv(1 << 16):
                pass
        except wire.ssl.SSLWantReadError:
            pass


senders = []
for k in range(3):
    senders.append(os.fork())
    if senders[-1] == 0:
        try:
            link = coordinator(tls, k, purpose=1)
            time.sleep(2)
            stream(link)
        finally:
            os._exit(0)

node, waits, failed, revoked = Node("other", timeout_s=15), [], 0, []
revoker = threading.Timer(10, lambda: revoked.append(oc("credential", "revoke", tls.serial)))
revoker.start()
while not revoked:
    began = time.monotonic()
    failed += not node.write(len(waits) * 16 % 8192, stamp(1))
    waits.append(time.monotonic() - began)
print(f"revoke exits {revoked[0].returncode}: {revoked[0].text}\nstatus: {health()}")
for sender in senders:
    os.kill(sender, signal.SIGKILL)
    os.waitpid(sender, 0)
verdict(
    max(waits) < 5 and not revoked[0].returncode,
    f"of {len(waits)} writes, {failed} failed, and the longest took {max(waits):.1f} s; revoke exits {revoked[0].returncode}",
)
