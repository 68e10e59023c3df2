"""One server is down while an instance commits 4 MB. A second dies, and the next commit waits for their shards. That loss is accepted
while the agent's lanes get no processor.
Must hold: the commit is not answered, as the volume now lacks WAL before it. Usage: SCRIPT BINARY PG_PREFIX [control].
With `control` the lanes run."""

from concurrent.futures import ThreadPoolExecutor

from pg_replicas import new_volume, small_cluster, within
from pg_sessions import *

SEIZE, INTERRUPT = 0x4206, 0x4207
COMMIT = "select pg_logical_emit_message(true, '', repeat('x', 4000000))"


def trace(request, threads):
    for it in threads:
        assert c.CDLL(None).ptrace(request, it, None, None) == 0, "set-up failed"


small_cluster()
pg = Postgres("data", volume=new_volume("pg"), settings="shared_buffers = 128MB\nautovacuum = off").start()
(process,) = pg.child("agent")
names = {int(it): open(f"/proc/{it}/comm").read() for it in os.listdir(f"/proc/{process}/task")}
lanes = [] if CONTROL else [process, *(it for it in names if names[it] == "lane\n")]
stop(SERVERS[0], how=signal.SIGKILL)
session = Session()
session(COMMIT)
stop(SERVERS[1], how=signal.SIGKILL)
answer = ThreadPoolExecutor().submit(session, COMMIT)
SERVERS[0] = start("server", 0)
time.sleep(1)
assert not answer.done(), "set-up failed: the commit did not wait"
# The tracing thread's end lets them go, even if the agent has ended meanwhile.
with ThreadPoolExecutor(1) as tracer:
    for request in SEIZE, INTERRUPT:
        tracer.submit(trace, request, lanes).result()
    assert within(30, lambda: oc("declare-lost", 1, "--accept-data-loss", "--yes").returncode == 0), "set-up failed"
    time.sleep(3)
verdict(isinstance(answer.exception(), Lost), answer.exception() or "the commit was answered")
