"""A `detach` that is called again after a timeout must not claim that another engine has taken over.

The coordinators' disks stall until the first call has timed out. Its order is then carried out.
Must hold: the second call succeeds, as no other engine has ever run."""

from slow_sync import *

import ctypes as c

form_slowable(2, coordinators=1)
lib, engine = c.CDLL(os.path.dirname(BIN) + "/libonecopy.so"), c.c_void_p()
need(not lib.onecopy_engine_open(b"cluster.toml", b"db", None, c.byref(engine)), "cannot attach")
delay("coordinator-0", 60_000)
need(lib.onecopy_engine_detach(engine), "the first detach did not time out")
delay("coordinator-0", 0)
need(settle(30), "the cluster did not settle")
second = lib.onecopy_engine_detach(engine)
finish(not second, f"the second detach gave status {second}")
