"""With one server down and one block rotten on the other, `volume export --salvage` saves nothing.

That is when an operator most needs a copy: the only disk in service has begun to rot. `--salvage` must go on past the
block, mark it and exit 1, as it did in 0.6.0. With `control`, the server is up and the block is rotten on both.
"""

from two_sites import *

BLOCKS, ROTTEN = 256, 100
site = Site("A", 1, servers=2, shards=16)
load(site, "db", BLOCKS, 1)
site.must("snapshot", "create", "db@good")
if not IS_CONTROL:
    site.stop("server-1")
for name in site.servers if IS_CONTROL else ["server-0"]:
    with open(f"{site.dir}/{name}/blocks", "r+b", buffering=0) as file:
        data = file.read()
        for at in range(0, len(data), 4096):
            if data.startswith(stamp(ROTTEN, 1), at):
                os.pwrite(file.fileno(), b"rot", at + 100)
        os.fsync(file.fileno())
time.sleep(5)

saved = {}
for name, *flags in ("db",), ("db", "--fuzzy"), ("db@good",):
    image = f"{DIR}/{len(saved)}.backup"
    site.show("volume", "export", name, image, "--salvage", *flags)
    saved[" ".join([name, *flags])] = os.path.exists(image)
verdict(any(saved.values()), f"an image was kept: {saved}")
