"""Both servers of some shards are down. 64 clients, one after another, ask for a block there, give up and hang up.

Must hold: no connection is open, so the gateway takes another, and serves a shard that is up.
With `control` they ask for a block that is served."""

from nbd_rig import *

served, down = lose_two_of_four_servers()
for _ in range(64):
    handle, buffer = client("patient"), nbd.Buffer(8192)
    handle.aio_pread(buffer, served if CONTROL else down)
    time.sleep(0.05)
    del handle
time.sleep(10)
done = subprocess.run(
    ["qemu-io", "-f", "raw", "-r", "-c", f"read {served} 8k", "nbd+unix:///?socket=patient.sock"],
    stdout=subprocess.DEVNULL,
)
print(last_words("patient"))
print(f"10 s after the last client hung up, a read of a shard that is up exits with {done.returncode}")
sys.exit(done.returncode)
