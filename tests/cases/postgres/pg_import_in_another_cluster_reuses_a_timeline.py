"""An instance with no `restore_command` is exported, and then rolled back. Its cluster is lost, and the export is imported in another,
which cannot know of that rollback.
Must hold: it begins a timeline that the original has not used (bug 3002).
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` it is imported in the first cluster."""

from pg_replicas import *

small_cluster()
target = "cluster.toml" if CONTROL else "b/cluster.toml"
os.mkdir("b")
os.chdir("b")
os.environ["ONECOPY_CLUSTER"] = f"{DIR}/b/cluster.toml"
init("127.0.1.1", "127.0.1.2", "127.0.1.3")
lines = [it for it in open("cluster.toml") if not it.startswith(("poll =", "threads ="))]
open("cluster.toml", "w").writelines(['poll = "0s"\n', "threads = 1\n", *lines])
boot()
subprocess.run("chown nobody credentials/admin.pem; chmod a+rX credentials cluster.toml", shell=True)
os.chdir(DIR)
os.environ["ONECOPY_CLUSTER"] = f"{DIR}/cluster.toml"

pg = Postgres("pg", volume=new_volume("pg")).start()
oc("snapshot", "create", "pg@before", check=True)
oc("volume", "export", "pg@before", "image", check=True)


def next_timeline(volume, cluster_file):
    shutil.rmtree("pg")
    place = ["--cluster", f"{DIR}/{cluster_file}", "--volume", volume, "pg"]
    must("onecopy-postgres-agent", "rebuild", *place, "--as-original")
    segment = pg.start().do("select pg_walfile_name(pg_current_wal_lsn())")
    pg.control("stop")
    return int(segment[:8], 16)


pg.control("stop")
oc("snapshot", "rollback", "pg@before", "--yes", check=True)
earlier = next_timeline("pg", "cluster.toml")
oc("--cluster", f"{DIR}/{target}", "volume", "import", "restored", "image", check=True)
later = next_timeline("restored", target)
verdict(later != earlier, f"the rollback began timeline {earlier}, and the import {later}")
