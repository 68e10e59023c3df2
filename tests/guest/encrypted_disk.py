"""Two servers in the guest, of which one has LUKS under it. Only the other's disk may show a card's number."""

import mmap

from rig import Site, eventually, recipe, say

CARD = "4111-1111-1111-1111"
ONECOPY = "onecopy --cluster /root/cluster.toml"
CLUSTER = f"""mkfs.ext4 -q /dev/vdc; mount --mkdir /dev/vdc /var/lib/onecopy/server-1
# A server must also serve where it may not choose its congestion control.
sysctl -q net.ipv4.tcp_allowed_congestion_control=cubic
{ONECOPY} init 127.0.0.1:7400 127.0.0.2:7401 --coordinators 127.0.0.1 --ram 16MiB --threads 1 --shards 16
install -m 644 cluster.toml /etc/onecopy/
install -d -o onecopy -m 700 /etc/onecopy/credentials
install -o onecopy -m 600 credentials/{{server,coordinator}}-*.pem /etc/onecopy/credentials/
systemctl enable --now onecopy-coordinator@0 onecopy-server@{{0,1}}
echo '/dev/vdc /var/lib/onecopy/server-1 ext4 nofail' >>/etc/fstab"""


def shows_card(site: Site, disk: str) -> bool:
    with open(site.dir / disk, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as image:
        return image.find(CARD.encode()) >= 0


def await_health(site: Site) -> None:
    eventually("the cluster is healthy", lambda: site.attempt(f"{ONECOPY} status --wait 0")[0] == 0)


def run(site: Site) -> None:
    disks = ("encrypted", "plain")
    for disk in disks:
        with open(site.dir / disk, "wb") as file:
            file.truncate(1 << 30)
    site.boot(*disks)
    encrypt = "DISK=/dev/vdb DIR=/var/lib/onecopy/server-0\n" + recipe("security.md", "Encrypted disks")
    site.run(encrypt)
    # A second run must leave the key of the disk that is in use, which the next boot needs.
    site.fails(encrypt, "in use")
    site.run(CLUSTER)
    await_health(site)
    site.run(f"{ONECOPY} volume create cards --size 8MiB; printf %-8192s {CARD} >block; sync")
    site.run(f"{ONECOPY} write cards 7 <block")
    site.kill("guest")
    assert [shows_card(site, disk) for disk in disks] == [False, True]
    say("only the plain disk shows the number")

    site.boot(*disks)
    await_health(site)
    site.run(f"systemctl stop onecopy-server@1; {ONECOPY} read cards 7 | cmp - block")
    say("the encrypted disk alone serves it after a power cut")

    site.run("echo wrong | tee /etc/cryptsetup-keys.d/*.key; sync")
    site.kill("guest")
    site.boot(*disks)
    site.attempt("timeout 30 systemctl start onecopy-server@0")
    found = site.run("systemctl is-active onecopy-server@0 || true; ls -A /var/lib/onecopy/server-0")
    assert found == "inactive", found
    say("without the key its server does not start")
