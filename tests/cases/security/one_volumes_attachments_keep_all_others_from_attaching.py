"""A credential for one volume cannot keep another volume's engine from starting, nor an administrator from changing volumes (X2).

Steps: a node whose credential names only `mine` attaches that volume again and again, on one link, with the four orders in flight that it may have.
Meanwhile an engine opens `other`, and an administrator creates a volume and grows one.
Must hold: all three succeed, each within 5 s. With `control` it has one order in flight.
"""

from limited import *

DEPTH = 1 if CONTROL else 4
cluster_on_hosts()
for name in ("mine", "other"):
    oc("volume", "create", name, "--size", "8MiB", check=True)
tls = issue("app", "mine")
seen = cluster_map(tls)


def attach_on():
    link, mine = coordinator(tls, seen.leader, purpose=1), seen.volumes["mine"].id

    def is_applied():
        while (answer := message(link)).number() != 10:
            pass
        return answer.numbers(3)[1:] == [5, 0]

    while True:
        now = cluster_map(tls)
        revision, generation, under_way = now.revision, now.volumes["mine"].generation, 0
        while under_way < DEPTH or is_applied():
            order = v(int.from_bytes(os.urandom(7), "big"), revision, 1, mine) + wire.text("mine")
            link.send(v(7, 0, 4) + order + v(7, 1) + option(generation and v(1, generation)))
            revision, generation, under_way = revision + 1, revision + 1, min(under_way + 1, DEPTH)
        for _ in range(DEPTH - 1):
            is_applied()


if (child := os.fork()) == 0:
    try:
        attach_on()
    finally:
        os._exit(0)


def open_engine():
    lib, engine = c.CDLL(LIBRARY), c.c_void_p()
    lib.onecopy_last_error.restype = c.c_char_p
    return (
        lib.onecopy_engine_open(os.environb[b"ONECOPY_CLUSTER"], b"other", None, c.byref(engine))
        and lib.onecopy_last_error().decode()
    )


def command(*words):
    return lambda: (done := oc("volume", *words, "--size", "16MiB")).returncode and done.text


time.sleep(1)
faults = 0
for name, step in {
    "open": open_engine,
    "create": command("create", "new"),
    "resize": command("resize", "other"),
}.items():
    began, error = time.monotonic(), step()
    print(f"{name}: {time.monotonic() - began:.1f} s, {error or 'done'}")
    faults += bool(error) or time.monotonic() - began > 5
os.kill(child, signal.SIGKILL)
verdict(
    not faults,
    f"{faults} of 3 steps failed or took over 5 s, beside {cluster_map(tls).revision - seen.revision} changes of volumes",
)
