"""`audit` runs again and again under load, while a server is drained and then added back. No process fails.

Must hold: it raises no false alarm, so every run exits 0. The control moves nothing.
"""

from loaded import *
import threading

boot(4, threads=1)
fill(8000)
node = load(BLOCKS=8000, WRITES=0.3, EVICTS=0.3, RATE=200, DEPTH=4, SECONDS=200)
time.sleep(2)


def move():
    for _ in range(15):
        if sys.argv[-1] == "control":
            time.sleep(2)
        else:
            oc("drain", 3, "--wait"), oc("add-server", "127.0.0.1:7403"), settle(30)


mover, audits = threading.Thread(target=move, daemon=True), []
mover.start()
while mover.is_alive():
    audits.append(oc("audit"))
failed = [it for it in audits if it.returncode]
print(*[it.text for it in failed[:1]])
verdict(not failed and not dead(), f"{len(failed)} of {len(audits)} audits failed")
