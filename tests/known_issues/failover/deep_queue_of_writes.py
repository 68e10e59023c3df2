"""With a deep queue of writes to equal disks, some time out, though nothing has failed.

Each write to one of three disks takes 0.4 ms longer. A node keeps 8,192 writes in flight for 50 s.

Must hold: no write fails (V6)."""

from hosts import *

# A store on tmpfs writes one block at a time, by this call.
SLOW_WRITES = r"""
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t size, off_t at) {
    usleep(400);
    return syscall(SYS_pwrite64, fd, from, size, at);
}
"""
rig = Rig(3, 1, ram="4MiB", start=False, poll="0s")
library = f"{rig.tmp}/slow.so"
sh("cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", input=SLOW_WRITES)
rig.env["LD_PRELOAD"] = library
rig.start()
rig.run("volume", "create", "v", "--size", "1GiB")
seen = rig.done(rig.load(WRITES=1, PLACE=2, DEPTH=8192, SECS=50))
verdict(not seen["errors"], f"{seen['errors']} writes failed, and the median took {seen['w']['p50_ms']:.0f} ms")
