"""An image ends in zeros. Its lone server dies for good as those are read, and the loss is accepted as the import waits for its last read.
Must hold: the import fails, or its volume equals the image. With `control` the server returns on its own disk."""

from ops import *

cluster, data = cluster_on_hosts(servers=2), image(1024, 1) + bytes(3072 * BLOCK)
cluster.stop("server-1", how=signal.SIGTERM)
importer = spawn("import", BIN, "volume", "import", "new", "-", "--raw", "--size", f"{len(data)}B", stdin=subprocess.PIPE)
importer.stdin.write(data[: -512 * BLOCK])
importer.stdin.flush()
time.sleep(1)
cluster.stop("server-0")
importer.stdin.write(data[-512 * BLOCK :])
importer.stdin.close()
time.sleep(2)
cluster.start(*cluster.servers if sys.argv[-1] == "control" else ["server-1"])
if sys.argv[-1] != "control" and not until(lambda: not oc("declare-lost", 0, "--yes", "--accept-data-loss").returncode, 20):
    sys.exit("set-up failed: no loss was accepted")
print("the import exits", importer.wait(), last_words("import", 3))
wrong = 0 if importer.returncode else differing("new", data)
verdict(not wrong, f"{wrong} of 1024 blocks of the imported volume differ from the image")
