"""An import from a pipe is half done when its lone server's disk is lost, and that loss is accepted.
Must hold: the import fails, or its volume equals the backup. With `control` the server returns on its own disk."""

from ops import *

cluster, data = cluster_on_hosts(servers=2), image(2048, 1)
oc("volume", "import", "old", "-", data=data, check=True)
backup = oc("volume", "export", "old", "-", check=True).stdout
cluster.stop("server-1", how=signal.SIGTERM)
importer = spawn("import", BIN, "volume", "import", "new", "-", stdin=subprocess.PIPE)
importer.stdin.write(backup[: len(backup) // 2])
importer.stdin.flush()
time.sleep(1)
cluster.stop("server-0")
if sys.argv[-1] != "control":
    shutil.rmtree("server-0")
cluster.start("server-0", "server-1")
if sys.argv[-1] != "control" and not until(lambda: not oc("accept-loss", 0, "--yes").returncode, 20):
    sys.exit("set-up failed: no loss was accepted")
wait_settled()
importer.communicate(backup[len(backup) // 2 :])
print("the import exits", importer.returncode, last_words("import", 3))
wrong = 0 if importer.returncode else differing("new", data)
verdict(not wrong, f"{wrong} of 2048 blocks of the imported volume differ from the backup")
