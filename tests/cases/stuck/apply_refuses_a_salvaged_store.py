"""A store with two tiers has lost journal pages, and its flash is over its limit. It does not run between `restore survey` and `restore apply`.

Must hold: `apply` takes it. With `control` its journal is whole."""

from storerig import *

cluster = Cluster(2, flash_cache="8MiB")
cluster.boot()
cluster.load("write", 0, 3072)
node = cluster.begin("mix", 0, 1536, threads=4)
time.sleep(2)
cluster.stop(*cluster.coordinators, *cluster.servers)
node.kill()
cluster.set(flash_cache="64KiB")
for path in (DIR / "server-1").rglob("blocks") if sys.argv[-1] != "control" else []:
    data = path.read_bytes()
    with open(path, "r+b") as file:
        for at in range(0, len(data), 8192):
            if data[at + 4 : at + 12] == b"1copyJNL" and data[at + 16] % 3 == 1:
                file.seek(at + 5000)
                file.write(b"rotten")


def survey(k: int, name: str) -> dict:
    cluster.run("restore", "survey", "--server", k, "--data", DIR / f"server-{k}", "--out", DIR / name)
    return json.loads((DIR / name).read_text().splitlines()[1])["shards"]


_, first = survey(0, "0"), survey(1, "1")
plan = ["--coordinator", 0, "--backup", DIR / "coordinator-0", "--out", DIR / "plan", DIR / "0", DIR / "1"]
cluster.run("restore", "plan", *plan, "--accept-data-loss")
done = cluster.run("restore", "apply", "--server", 1, "--data", DIR / "server-1", DIR / "plan", check=False)
second = survey(1, "again")
changes = [(key, it[key], second[shard][key]) for shard, it in first.items() for key in it if it[key] != second[shard][key]]
print("a second survey differs in", Counter(key for key, *_ in changes), str(changes[:2])[:600])
verdict(not done.returncode, f"apply exits {done.returncode}")
