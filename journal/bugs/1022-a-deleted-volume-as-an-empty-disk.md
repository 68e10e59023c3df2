# 1022: a gateway offered a deleted volume as an empty disk

**Found by** a test of the fix of 1001, with `gateway_offers_a_deleted_volume.py`. a2ec272c has it too.

**How it showed.** After `volume delete` and an import under the same name, `qemu-img convert` through the running gateway exited 0 with an empty copy.

**Cause.** A deleted volume's size is zero, and the gateway offered that.

**Fix.** It closes the new connection, and logs that the volume was deleted. The C header now says that the size is 0 then, as the Rust library's docs did.

**Test.** The script, in CI. **Cost:** none.
