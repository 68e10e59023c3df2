"""A server is given 1 GiB of `ram` where its cgroup's files, which are mocks, allow 256 MiB. Must hold: it refuses to start."""

from prelude import *

subprocess.run("mount -t tmpfs none /sys/fs/cgroup".split(), check=True)
for line in open("/proc/self/cgroup"):
    _, controllers, group = line.strip().split(":", 2)
    if limit := {"": "memory.max", "memory": "memory.limit_in_bytes"}.get(controllers):
        os.makedirs(folder := f"/sys/fs/cgroup/{controllers}{group}", exist_ok=True)
        open(f"{folder}/{limit}", "w").write(f"{256 << 20}\n")
oc("init", "127.0.0.1", "127.0.0.2", "127.0.0.3", "--ram", "1GiB", check=True)
for k in range(3):
    start("coordinator", k)
try:
    start("server", 0).wait(10)
except subprocess.TimeoutExpired:
    sys.exit("it runs with four times the memory that it may use")
print(last_words("server-0"))
