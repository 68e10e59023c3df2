"""The manual says "Make the volume large, since unused blocks cost nothing", and allows 8 PiB. But each start, and each restart after
a crash, reads one block for every 512 MiB of the volume, used or not. That is 2 million reads on 1 PiB, for an instance of 22 MB.
Must hold: the same instance starts on 1 PiB in under three times as long as on 1 TiB, or within 5 s more.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the volume is not grown."""

from pg_replicas import *


def timed_start(patience=60):
    began = time.monotonic()
    has_started = pg.control("start", "-t", patience)
    took = time.monotonic() - began
    pg.control("stop", "-mfast" if has_started else "-mimmediate")
    return took


small_cluster()
oc("volume", "create", "pg", "--size", "1TiB", check=True)
pg = Postgres("pg", volume="pg")
timed_start()
small = timed_start()
if not CONTROL:
    oc("volume", "resize", "pg", "--size", "1024TiB", check=True)
large = timed_start(30)
verdict(large < min(30, max(3 * small, small + 5)), f"a start took {small:.1f} s, and then {large:.1f} s (it is given up after 30)")
