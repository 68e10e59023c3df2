"""A cluster on hosts that are network namespaces of our own, with load from load.c. Needs root, cc and nft."""

import atexit
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict

BIN = os.path.abspath(sys.argv[1])
LIBDIR = os.path.dirname(BIN)
HERE = os.path.dirname(os.path.abspath(__file__))
LOAD_C = open(f"{HERE}/load.c").read()


def sh(*w, **k):
    return subprocess.run(list(map(str, w)), **({"check": True, "capture_output": True, "text": True} | k))


def verdict(ok, figure):
    print(figure)
    sys.exit(0 if ok else 1)


def rss(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", open(f"/proc/{pid}/status").read())[1]) // 1024


def cpu(pid):
    f = open(f"/proc/{pid}/stat").read().split()
    return (int(f[13]) + int(f[14])) / 100


for _s in (signal.SIGTERM, signal.SIGINT):
    signal.signal(_s, lambda *_: sys.exit(2))


class Rig:
    """Every process lives in a namespace made here. With hosts=True each server and node has its own, on a bridge.
    Coordinators share the hosts of servers 0 to 2, as `init` places them, unless `seats` names three other hosts."""

    def __init__(s, servers=4, nodes=3, hosts=False, ram="32MiB", under="/dev/shm", start=True, seats=(), **settings):
        s.seats = seats or [f"s{i % servers}" for i in range(3)]
        os.makedirs(under, exist_ok=True)
        s.dir = tempfile.mkdtemp(dir=under)
        s.kids, s.spaces, s.mounts, s.hosts, s.n = [], [], [], hosts, servers
        s.tmp = tempfile.mkdtemp()
        atexit.register(s.close)
        s.tag = "st" + os.path.basename(s.dir)[3:]
        s.srv, s.co = {}, {}
        s.env = os.environ | {"ONECOPY_CLUSTER": s.dir + "/cluster.toml", "NO_COLOR": "1"}
        s.exe = s.compile(LOAD_C, "load")
        hub = s.space("hub")
        if hosts:
            sh("ip", "-n", hub, "link", "add", "stbr", "type", "bridge")
            sh("ip", "-n", hub, "addr", "add", "10.201.0.250/24", "dev", "stbr")
            sh("ip", "-n", hub, "link", "set", "stbr", "up")
            for h in [f"s{i}" for i in range(servers)] + [f"n{i}" for i in range(nodes)]:
                ns = s.space(h)
                sh("ip", "-n", hub, "link", "add", "st" + h, "type", "veth", "peer", "name", "steth", "netns", ns)
                sh("ip", "-n", hub, "link", "set", "st" + h, "master", "stbr", "up")
                sh("ip", "-n", ns, "addr", "add", s.ip(h) + "/24", "dev", "steth")
                sh("ip", "-n", ns, "link", "set", "steth", "gso_max_segs", 1, "up")
            s.run(
                "init",
                *[s.ip(f"s{i}") for i in range(servers)],
                "--ram",
                ram,
                "--coordinators",
                ",".join(map(s.ip, s.seats)),
            )
        else:
            s.run(
                "init",
                *[f"127.0.0.1:{7400 + i}=d{i}" for i in range(servers)],
                "--ram",
                ram,
                "--coordinators",
                "127.0.0.1:7300,127.0.0.1:7301,127.0.0.1:7302",
            )
        f = s.dir + "/cluster.toml"
        t = open(f).read()
        for k, v in settings.items():
            t = f'{k} = "{v}"\n' + re.sub(rf"(?m)^{k} = .*\n", "", t)
        open(f, "w").write(t)
        if start:
            s.start()

    def compile(s, text, name):
        open(f"{s.tmp}/{name}.c", "w").write(text)
        sh(
            "cc",
            "-O2",
            "-w",
            f"{s.tmp}/{name}.c",
            "-o",
            f"{s.tmp}/{name}",
            "-L" + LIBDIR,
            "-Wl,-rpath," + LIBDIR,
            "-l:libonecopy.so",
            "-lm",
            "-lpthread",
        )
        return f"{s.tmp}/{name}"

    def start(s):
        for i in range(3):
            s.coordinator(i)
        for i in range(s.n):
            s.server(i)
        s.run("status", "--wait", "60s")

    def space(s, h):
        sh("ip", "netns", "add", s.tag + h)
        s.spaces.append(s.tag + h)
        sh("ip", "-n", s.tag + h, "link", "set", "lo", "up")
        return s.tag + h

    def ip(s, h):
        return f"10.201.0.{int(h[1:]) + (1 if h[0] == 's' else 101)}"

    def at(s, h):
        return ["nsenter", "--net=/run/netns/" + s.tag + (h if s.hosts else "hub")]

    def spawn(s, h, *w, log=None, env={}, **k):
        p = subprocess.Popen(
            s.at(h) + list(map(str, w)),
            env=s.env | {a: str(b) for a, b in env.items()},
            **(
                {"stdout": subprocess.PIPE, "text": True, "stderr": open(f"{s.tmp}/{log}.log", "a") if log else None}
                | k
            ),
        )
        s.kids.append(p)
        return p

    def server(s, i):
        s.srv[i] = s.spawn(f"s{i}", BIN, "server", "--id", i, "--data", f"{s.dir}/server-{i}", log=f"server-{i}")

    def coordinator(s, i):
        s.co[i] = s.spawn(
            s.seats[i], BIN, "coordinator", "--id", i, "--data", f"{s.dir}/coordinator-{i}", log=f"coordinator-{i}"
        )

    def run(s, *w, **k):
        return sh(*s.at("hub"), BIN, *w, env=s.env, **k)

    def ask(s, *w):
        return json.loads(s.run(*w, "--json", check=False).stdout or "{}")

    def load(s, h="n0", **env):
        return s.spawn(h, s.exe, env=env)

    def done(s, p):
        return json.loads(p.communicate()[0])

    def fill(s, blocks, **k):
        return s.done(
            s.load(**(dict(DEPTH=64, WRITES=1, SEQ=1, TOTAL=blocks, BLOCKS=blocks, SECS=300, PLACE=2, ME=99) | k))
        )

    def drop(s, *rules):
        sh(
            *s.at("hub"),
            "nft",
            "-f",
            "-",
            input="table bridge st { chain f { type filter hook forward priority 0;\n"
            + "".join(r + " drop\n" for r in rules)
            + "}\n}\n",
        )

    def narrow(s, h, rate):
        for ns, dev in (("hub", "st" + h), (h, "steth")):
            sh(
                *s.at(ns),
                "tc",
                "qdisc",
                "replace",
                "dev",
                dev,
                "root",
                "tbf",
                "rate",
                rate,
                "burst",
                "16k",
                "latency",
                "50ms",
            )

    def delay(s, h, millis):
        """Holds back all that the host sends or is sent."""
        ip = ["ip", "-n", s.tag + "hub", "link"]
        sh(*ip, "add", "near" + h, "type", "veth", "peer", "name", "far" + h)
        sh(*ip, "set", "near" + h, "up")
        s.spawn("hub", s.compile(open(f"{HERE}/delay.c").read(), "delay"), "st" + h, "near" + h, millis, millis)
        sh(*ip, "set", "st" + h, "nomaster")
        sh(*ip, "set", "far" + h, "master", "stbr", "up")

    def heal(s, h):
        sh(*s.at("hub"), "nft", "flush", "ruleset")
        for ns, dev in (("hub", "st" + h), (h, "steth")):
            sh(*s.at(ns), "tc", "qdisc", "del", "dev", dev, "root", check=False)

    def log(s, i):
        return open(f"{s.tmp}/server-{i}.log").read()

    def changes(s):
        return sum(len(re.findall(rf"new members shard=\d+ term=\d+ primary={i}\b", s.log(i))) for i in range(s.n))

    def close(s):
        for p in s.kids:
            if p.poll() is None:
                p.kill()
        for p in s.kids:
            p.wait()
        for m in s.mounts:
            sh("umount", m, check=False)
        for n in s.spaces:
            sh("ip", "netns", "del", n, check=False)
        if os.environ.get("KEEP") and os.path.isdir(s.tmp):
            shutil.copytree(s.tmp, os.environ["KEEP"], dirs_exist_ok=True)
        s.kids, s.spaces, s.mounts = [], [], []
        shutil.rmtree(s.dir, ignore_errors=True)
        shutil.rmtree(s.tmp, ignore_errors=True)


def history(path):
    return list(struct.iter_unpack("<QQddii", open(path, "rb").read()))  # block, value, start, end, write, status


def wrong_blocks(ops):
    """Gibbons and Korach's test."""
    INF, by, _bad = float("inf"), defaultdict(list), []
    for b, v, t0, t1, w, st in ops:
        by[b].append((v, t0, INF if st else t1, w))

    def good(ops):
        ws = {v: (t0, t1) for v, t0, t1, w in ops if w} | {0: (-2, -1)}
        sp = {v: [t1, t0] for v, (t0, t1) in ws.items()}
        for v, t0, t1, w in ops:
            if w or t1 == INF:
                continue
            if v not in ws or t1 < ws[v][0]:
                return False
            sp[v] = [min(sp[v][0], t1), max(sp[v][1], t0)]
        o, last, must = sorted(sp.values()), -INF, []
        for e, st in o:
            if e < st:
                if e < last:
                    return False
                last = st
                must.append((e, st))
        return not any(a < st and e < z for e, st in o if e >= st for a, z in must)

    return [b for b, o in by.items() if not good(o)]


def pct(x, p):
    return sorted(x)[min(len(x) - 1, int(len(x) * p))] if x else 0
