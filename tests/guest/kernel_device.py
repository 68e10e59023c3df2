"""`nbd map` under ext4 and MariaDB. No fault may lose a commit, and an outdated kernel must write nothing."""

import hashlib
import signal
import subprocess

from rig import Site, eventually, recipe, say

ONECOPY = "ONECOPY_CREDENTIAL=/root/node-db.pem onecopy --cluster /etc/onecopy/cluster.toml"
DATABASE = """mkdir -p /etc/systemd/system/mariadb.service.d
printf '[Unit]\\nRequiresMountsFor=/srv/db\\n' >/etc/systemd/system/mariadb.service.d/volume.conf
printf '[mysqld]\\ndatadir=/srv/db/data\\ninnodb_log_file_size=16M\\n' >/etc/mysql/mariadb.conf.d/99.cnf
mariadb-install-db --user=mysql --skip-name-resolve --force
systemctl daemon-reload; systemctl start mariadb; sync
mariadb -e 'create database bank; create table bank.rows_ (n int primary key, pad text) engine=InnoDB'"""
# Each line of `acknowledged` is printed only after its row's commit.
LOAD = """first=$(mariadb -Ne 'select coalesce(max(n), 0) + 1 from bank.rows_')
seq $first 9999999 | sed 's/.*/insert into rows_ values (&, repeat(md5(&), 30)); select &;/' |
    mariadb --unbuffered -N bank >/run/acknowledged 2>/run/load.log &"""


def acknowledged(site: Site) -> int:
    return int(site.run("tail -n 1 /run/acknowledged") or 0)


def goes_on(site: Site, through: str) -> None:
    before = acknowledged(site)
    eventually(f"commits go on through {through}", lambda: acknowledged(site) > before + 200)
    assert site.run("cat /run/load.log; dmesg | grep -E 'I/O error|EXT4-fs error' || true") == ""
    say(f"commits go on through {through}")


def assert_has_rows(site: Site, count: int) -> None:
    query = f"select count(*) from bank.rows_ where n <= {count} and pad = repeat(md5(n), 30)"
    assert int(site.run(f"mariadb -Ne '{query}'")) == count > 0
    assert site.run("mariadb -Ne 'check table bank.rows_'").endswith("OK")


def digest(site: Site) -> str:
    line = [site.binary, "--cluster", site.dir / "cluster.toml", "volume", "export", "db@now", "-", "--raw"]
    site.onecopy("snapshot create db@now")
    image = subprocess.run(line, check=True, capture_output=True).stdout
    site.onecopy("snapshot delete db@now --yes")
    return hashlib.sha256(image).hexdigest()


def set_up(site: Site) -> None:
    site.start_cluster()
    site.onecopy("volume create db --size 512MiB")
    site.onecopy("credential issue node db --volumes db,copy")
    site.boot()
    site.put("cluster.toml", (site.dir / "cluster.toml").read_text())
    site.put("node-db.pem", (site.dir / "credentials/node-db.pem").read_text())
    site.run(recipe("nbd.md", "A kernel block device"))
    queue = site.run("cd /sys/block/$(basename $(readlink /run/onecopy-nbd/db)); cat queue/{logical_block_size,write_cache}")
    assert queue == "4096\nwrite through", queue
    site.run(DATABASE)
    tries = site.run("journalctl -u onecopy-nbd@db").count("made again") + 1
    say(f"mapped after {tries} tries, and {site.run('dmesg --read-clear').count('timed out')} requests timed out")
    site.run(LOAD)
    goes_on(site, "a quiet time")


def faults_under_load(site: Site) -> None:
    site.kill("server-0")
    goes_on(site, "a failover")
    site.start_member("server", 0)
    site.onecopy("status --wait 120s")
    site.run("systemctl kill --signal KILL onecopy-nbd@db")
    goes_on(site, "the gateway's death")

    servers = [site.processes[f"server-{number}"] for number in range(3)]
    site.run("dmesg --clear")
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    eventually("the kernel sends a request again", lambda: "timed out" in site.run("dmesg"))
    for server in servers:
        server.send_signal(signal.SIGCONT)
    goes_on(site, "an outage")
    site.onecopy("status --wait 120s")

    site.onecopy("volume resize db --size 640MiB")
    site.run("systemctl restart onecopy-nbd@db; resize2fs /run/onecopy-nbd/db; fstrim /srv/db")
    assert int(site.run("blockdev --getsize64 /run/onecopy-nbd/db")) == 640 << 20
    goes_on(site, "a restart, growth and a trim")
    site.fails("onecopy nbd unmap db", "is in use")
    site.fails(f"{ONECOPY} nbd map db", "is mapped already")


def power_cut(site: Site) -> int:
    """Returns the commits that a snapshot from before it must have."""
    in_snapshot = acknowledged(site)
    site.onecopy("snapshot create db@busy")
    goes_on(site, "a snapshot")
    before_the_cut = acknowledged(site)
    site.kill("guest")
    site.boot()
    site.run("systemctl start mariadb")
    assert_has_rows(site, before_the_cut)
    say(f"all {before_the_cut} commits outlive a power cut")
    return in_snapshot


def outdated_kernel(site: Site) -> None:
    site.run("systemctl stop mariadb; echo stale >/srv/db/stale; systemctl stop onecopy-nbd@db")
    site.run("sync /srv/db/stale &>/dev/null &")
    site.start("other-host", "nbd", "db", "--socket", "other.sock", "--exclusive")
    eventually("another host has it", lambda: "ready" in (site.dir / "other-host.log").read_text())
    other = site.processes.pop("other-host")
    other.terminate()
    other.wait()
    before = digest(site)
    site.fails("systemctl start onecopy-nbd@db", "failed")
    site.run("systemctl stop onecopy-nbd@db")
    site.fails(f"{ONECOPY} nbd map db", "another host may have had")
    site.run("rm -r /run/onecopy-nbd /var/lib/onecopy-nbd/*")
    site.fails(f"{ONECOPY} nbd map db", "another host may have had")
    site.run("onecopy nbd unmap db --force")
    site.fails(f"{ONECOPY} nbd map db", "another host may have had")
    eventually("it is unmounted", lambda: site.attempt("umount /srv/db")[0] == 0)
    assert digest(site) == before
    say("an outdated kernel has written nothing")


def by_hand(site: Site, in_snapshot: int) -> None:
    device = site.run(f"{ONECOPY} nbd map db")
    site.run(f"e2fsck -fp {device} || [ $? = 1 ]; e2fsck -fn {device}")
    site.fails(f"exec 3<{device}; onecopy nbd unmap db", "is in use")
    site.run("onecopy nbd unmap db")
    assert site.onecopy("status")["volumes"][0]["attachment"] is None
    site.fails("onecopy nbd unmap db", "is not mapped")

    snapshot = site.run(f"{ONECOPY} nbd map db@busy")
    assert site.run(f"blockdev --getro {snapshot}") == "1"
    assert "needs_recovery" in site.run(f"dumpe2fs -h {snapshot}")
    site.onecopy("volume clone db@busy copy")
    clone = site.run(f"onecopy nbd unmap db@busy >/dev/null; {ONECOPY} nbd map copy")
    site.run(f"mount {clone} /srv/db; umount /srv/db; e2fsck -fn {clone}; mount {clone} /srv/db")
    site.run("systemctl start mariadb")
    assert_has_rows(site, in_snapshot)
    say(f"a snapshot under load recovers, with all its {in_snapshot} commits")
    site.run("systemctl stop mariadb; umount /srv/db; onecopy nbd unmap copy")


def shutdown(site: Site) -> None:
    site.run("systemctl start onecopy-nbd@db; systemctl start mariadb; systemd-run --on-active=1 systemctl poweroff")
    site.processes.pop("guest").wait(300)
    assert all(volume["attachment"] is None for volume in site.onecopy("status")["volumes"])
    say("a shutdown detaches the volume")


def run(site: Site) -> None:
    set_up(site)
    faults_under_load(site)
    in_snapshot = power_cut(site)
    outdated_kernel(site)
    by_hand(site, in_snapshot)
    shutdown(site)
    site.onecopy("audit")
