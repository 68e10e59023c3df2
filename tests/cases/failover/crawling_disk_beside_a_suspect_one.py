"""One disk of a pair gave twenty read errors once, and reads well again. Later the other disk crawls: each sync takes 0.9 s.

Must hold (P6, V5): the crawling disk is put out, and no write fails or takes over 5 s. The control leaves the read errors out.
"""

from tiered import *

cluster = Cluster(2, threads=1)
crawling, suspect = Power(DIR / "server-0"), Faulty(DIR / "server-1")
cluster.boot()
cluster.load("write", 0, 1024)
if sys.argv[-1] != "control":
    os.setxattr(suspect.path, "user.fault", f"read eio /blocks 0 {1 << 62} 20 1 0".encode())
cluster.load("read", 0, 1024)
suspect.heal()
writers = Writers(cluster, blocks=1024, threads=768, pause_s=1.0)
time.sleep(5)
print("before: %d writes, %d failed, longest %.2f s;" % writers.take(), cluster.health())
crawling.tell("slow 900")
time.sleep(16)
health, (count, failed, longest) = cluster.health(), writers.take()
crawling.tell("slow 0")
writers.finish()
verdict(
    count and not failed and longest <= 5,
    f"{count} writes in 16 s, {failed} failed, and the longest took {longest:.1f} s; status: {health}",
)
