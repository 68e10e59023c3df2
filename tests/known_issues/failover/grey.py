"""One grey failure under load. Cases look like rate:s3:1, loss:all:5, cut:s3:n0, duty:n0:450/50. P99 and CHANGES set limits."""

from hosts import *

# usage: BINARY [CASE] [SECONDS]. 4 servers, 3 nodes, each node 400 calls/s (20% writes, at most 32 in flight) on 4,096 shared blocks.
case = sys.argv[2]
secs = float(sys.argv[3])
kind, who, arg = (case.split(":") + ["", ""])[:3]
r = Rig(int(os.environ.get("SERVERS", 4)), 3, hosts=True, poll=os.environ.get("POLL", "0s"))
r.run("volume", "create", "v", "--size", "1GiB")
r.fill(4096, LOG=r.tmp + "/fill")
time.sleep(3)
nodes = [
    r.load(
        f"n{i}",
        ME=i + 1,
        RATE=os.environ.get("RATE", 400),
        DEPTH=os.environ.get("DEPTH", 32),
        WRITES=os.environ.get("WRITES", 0.2),
        BLOCKS=os.environ.get("BLOCKS", 4096),
        SECS=secs + 6,
        LOG=f"{r.tmp}/ops{i}",
    )
    for i in range(3)
]
time.sleep(3)
before = r.changes()
t0 = time.monotonic()
ip = r.ip(who) if who and who != "all" else ""


def S(hs):
    return "{" + ",".join(map(r.ip, hs)) + "}"


others = [f"s{i}" for i in range(r.n) if f"s{i}" != who]


def cut(hs):
    return r.drop(f"ip saddr {ip} ip daddr {S(hs)}", f"ip daddr {ip} ip saddr {S(hs)}")


if kind == "rate":
    [r.narrow(h, arg + "mbit") for h in ([who] if ip else others)]
if kind == "loss":
    r.drop(
        *(
            [f"ip {d} {ip} numgen random mod 100 < {arg}" for d in ("saddr", "daddr")]
            if ip
            else [f"ether type ip numgen random mod 100 < {arg}"]
        )
    )
if kind == "deaf":
    r.drop(f"ip daddr {ip}")
if kind == "mute":
    r.drop(f"ip saddr {ip}")
if kind == "mtu":
    r.drop(f"ip saddr {ip} ip length > 1400", f"ip daddr {ip} ip length > 1400")
if kind == "mtuout":
    r.drop(f"ip saddr {ip} ip length > 1400")
if kind == "mtuin":
    r.drop(f"ip daddr {ip} ip length > 1400")
if kind == "cut":
    cut(arg.split(","))
if kind == "leadercut":  # this server cannot reach the coordinators' leader; 5 s later a partner is killed
    lead = next(c["id"] for c in r.ask("status")["coordinators"] if c["leader"])
    L = r.ip(f"s{lead}")
    r.drop(f"ip saddr {ip} ip daddr {L} tcp dport 7300", f"ip saddr {L} ip daddr {ip} tcp sport 7300")
    time.sleep(5)
    r.srv[(lead + 1) % 3].kill()
if kind == "leaderhost":  # the same, but one whole link between two hosts is cut
    lead = next(c["id"] for c in r.ask("status")["coordinators"] if c["leader"])
    cut([f"s{lead}"])
    time.sleep(5)
    r.srv[(lead + 1) % 3].kill()
if kind == "followercut":  # control: a follower in the leader's place
    lead = next(c["id"] for c in r.ask("status")["coordinators"] if c["leader"])
    L = r.ip(f"s{(lead + 2) % 3}")
    r.drop(f"ip saddr {ip} ip daddr {L} tcp dport 7300", f"ip saddr {L} ip daddr {ip} tcp sport 7300")
    time.sleep(5)
    r.srv[(lead + 1) % 3].kill()
if kind == "twonodes":  # n0 and n1 are both sick
    for h in ("n0", "n1"):
        r.narrow(h, arg) if arg.endswith("bit") else r.drop(
            *[f"ip {d} {r.ip(h)} numgen random mod 100 < {arg}" for d in ("saddr", "daddr")]
        )
if kind == "refill":
    r.srv[3].kill()
    r.srv[3].wait()
    shutil.rmtree(r.dir + "/server-3")
    r.narrow("s3", arg + "mbit")
    time.sleep(2)
    r.server(3)
if kind == "leaderloss":  # the leader's host loses packets on port 7300; 5 s later a server is killed
    lead = next(c["id"] for c in r.ask("status")["coordinators"] if c["leader"])
    L = r.ip(f"s{lead}")
    r.drop(
        *[
            f"ip {a} {L} tcp {p} 7300 numgen random mod 100 < {arg}"
            for a in ("saddr", "daddr")
            for p in ("sport", "dport")
        ]
    )
    time.sleep(5)
    r.srv[3].kill()
if kind == "losskill":
    r.drop(f"ether type ip numgen random mod 100 < {arg}")
    time.sleep(5)
    r.srv[3].kill()
seen = defaultdict(int)
over = threading.Event()


def watch():
    while not over.wait(5):
        st = r.ask("status")
        seen[
            st.get("verdict", "?") + "".join("+" + c for c in sorted({w["code"] for w in st.get("warnings", [])}))
        ] += 1


threading.Thread(target=watch, daemon=True).start()
if kind == "duty":
    pid = (r.srv[int(who[1:])] if who[0] == "s" else nodes[int(who[1:])]).pid
    off, on = (int(x) / 1000 for x in arg.split("/"))
    while time.monotonic() < t0 + secs:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(off)
        os.kill(pid, signal.SIGCONT)
        time.sleep(on)
elif kind == "flap":
    off, on = (int(x) / 1000 for x in arg.split("/"))
    while time.monotonic() < t0 + secs:
        r.drop(f"ip saddr {ip}", f"ip daddr {ip}")
        time.sleep(off)
        r.heal(who)
        time.sleep(on)
else:
    time.sleep(secs)
over.set()
os.environ.get("SHOW") and print(r.run("status", check=False).stdout)
t1 = time.monotonic()
changes = r.changes() - before
[r.heal(h) for h in ([who] if ip else others)]
[r.server(i) for i, p in list(r.srv.items()) if p.poll() is not None]
res = [r.done(n) for n in nodes]
healed = r.run("status", "--wait", "40s", check=False).returncode == 0
th = time.monotonic() - t1
r.done(r.load(DEPTH=32, SEQ=1, TOTAL=4096, SECS=60, LOG=r.tmp + "/back"))
a = r.ask("audit")
hs = [history(f"{r.tmp}/ops{i}") for i in range(3)]
wrong = len(wrong_blocks(sum(hs, []) + history(r.tmp + "/fill") + history(r.tmp + "/back")))


def sick(i):
    return i < 2 if kind == "twonodes" else who == f"n{i}" and "cut" not in kind


worst = errors = p99 = 0
print(
    f"== {case} {secs:.0f}s: map changes {changes}, wrong {wrong}, audit {[a.get(k) for k in ('duplicates', 'stale', 'miscounted', 'diverged')]}, healed {healed} {th:.0f}s, status {dict(seen)}"
)
for i, h in enumerate(hs):
    h = [o for o in h if t0 <= o[2] < t1]
    w = [o[3] - o[2] for o in h]
    e = sum(o[5] != 0 for o in h)
    print(
        f"  n{i}{' (sick)' if sick(i) else ''}: {(len(h) - e) / (min(t1, t0 + secs + 3) - t0):.0f}/s p50 {pct(w, 0.5) * 1e3:.1f} p99 read {pct([o[3] - o[2] for o in h if not o[4]], 0.99) * 1e3:.0f} write {pct([o[3] - o[2] for o in h if o[4]], 0.99) * 1e3:.0f} ms, max {max(w):.2f} s, >5s {sum(x > 5 for x in w)}, errors {e} {res[i].get('last_error', '')[:110]}"
    )
    if not sick(i):
        worst = max(worst, *w)
        errors += e
        p99 = max(p99, pct([o[3] - o[2] for o in h if o[4]], 0.99))
verdict(
    worst <= 5
    and not errors
    and not wrong
    and healed
    and p99 <= float(os.environ.get("P99", 5))
    and changes <= float(os.environ.get("CHANGES", 1e9)),
    f"longest wait on a healthy node {worst:.1f} s, write p99 {p99 * 1e3:.0f} ms, {errors} errors, {changes} map changes, {wrong} wrong blocks",
)
