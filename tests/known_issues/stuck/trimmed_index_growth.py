# Needs root, cc, iproute2, nsenter, nft, and libonecopy.so beside the binary. Usage: SCRIPT BINARY. Exit 0 = behaves.
from hosts import *

# usage: BINARY [STEP]. Writes 100,000 blocks STEP apart, trims them all, and moves on; six times.
step = int(sys.argv[2]) if len(sys.argv) > 2 else 16
r = Rig(3, poll="0s")
r.run("volume", "create", "v", "--size", "1TiB")
m = []
TRIM = r.compile(
    '#include <stdlib.h>\nint main(int n,char**a){void*c,*v;onecopy_connect(getenv("ONECOPY_CLUSTER"),0,&c);onecopy_volume_open(c,"v",&v);return onecopy_discard(v,atol(a[1]),atol(a[2]));}',
    "trim",
)
for i in range(6):
    first = i * 10**7
    r.fill(100000, FIRST=first, STEP=step)
    assert r.spawn("n0", TRIM, first, first + 100000 * step).wait() == 0
    time.sleep(3)
    m.append(rss(r.srv[0].pid))
    print("RSS MiB", m[-1], flush=True)
r.srv[0].kill()
r.srv[0].wait()
r.server(0)
r.run("status", "--wait", "60s")
time.sleep(2)
print("after a restart", rss(r.srv[0].pid))
verdict(
    m[-1] - m[0] < 20,
    f"an empty volume costs each server {(m[-1] - m[0]) / 5:.1f} MiB more RAM for each 100,000 blocks written and trimmed",
)
