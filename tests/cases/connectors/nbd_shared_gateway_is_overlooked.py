"""A `--shared` gateway is cut from one rack of three, and a default gateway starts a few seconds later.

The rack has more than 30 lanes, and the shared gateway has one core. Must hold (nbd.md): "Several gateways serve one
volume only if each has `--shared`", so the newcomer is refused and the running one goes on. In the control nothing is cut.
"""

from nbd_rig import *

LANES, ROUNDS, GROUP = int(os.environ.get("LANES", 24)), int(os.environ.get("ROUNDS", 4)), 4220
hosts = [f"127.0.0.1:{7400 + k}=rack{k // 2}" for k in range(6)]
sizes = "--ram", "64MiB", "--threads", LANES, "--shards", 24 * LANES
oc("init", *hosts, "--coordinators", "127.0.0.1,127.0.0.1,127.0.0.1", *sizes, check=True)
text = 'poll = "0s"\n' + open("cluster.toml").read()
open("cluster.toml", "w").write(text)
for role, count in ("coordinator", 3), ("server", 6):
    for k in range(count):
        start(role, k)


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)


def small_host():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-int(os.environ.get("GATEWAY_CORES", 1)) :])
    os.setgid(GROUP)


ousted = 0
for turn in range(ROUNDS):
    settle()
    volume = f"disk{turn}"
    oc("volume", "create", volume, "--size", "256MiB", check=True)
    first = gateway(f"a{turn}", "--shared", "--cache", "1MiB", volume=volume, preexec_fn=small_host)
    handle = client(f"a{turn}")
    handle.pwrite(b"a" * 8192, 0)
    rule = "" if CONTROL else f"meta skgid {GROUP} tcp dport 7400-7401 drop;"
    nft(f"table inet cut {{ chain o {{ type filter hook output priority 0; {rule} }}; }}")
    time.sleep(float(os.environ.get("WAIT", 3.6)))
    second = gateway(f"b{turn}", "--cache", "1MiB", volume=volume)
    nft("delete table inet cut")
    try:
        handle.pwrite(b"b" * 8192, 0)
        print(f"second gateway got in: {bool(second)}; {last_words(f'b{turn}')[:100]}")
    except nbd.Error as error:
        print(f"second gateway got in: {bool(second)}; the shared one's write: {error}; {last_words(f'a{turn}')}")
        ousted += 1
    kill(first, *filter(None, [second]))
print(f"in {ousted} of {ROUNDS} rounds a running shared gateway lost its volume")
sys.exit(1 if ousted else 0)
