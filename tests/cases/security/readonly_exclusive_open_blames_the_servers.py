"""An exclusive open with a read-only credential fails at once, and names the credential (docs/library.md, Errors).

With `control` the credential may write, and the open must succeed.
"""

from limited import *

cluster_on_hosts()
oc("volume", "create", "v", "--size", "8MiB", check=True)
issue("reports", "v", *([] if CONTROL else ["--read-only"]))
before = health()
os.environ["ONECOPY_CREDENTIAL"] = DIR + "/credentials/node-reports.pem"
lib, engine, began = c.CDLL(LIBRARY), c.c_void_p(), time.monotonic()
lib.onecopy_last_error.restype = c.c_char_p
failed = lib.onecopy_engine_open(os.environb[b"ONECOPY_CLUSTER"], b"v", None, c.byref(engine))
took, error = time.monotonic() - began, lib.onecopy_last_error().decode()
verdict(
    took < 5 and (not failed if CONTROL else "credential" in error), f"{before}; after {took:.1f} s: {failed} {error}"
)
