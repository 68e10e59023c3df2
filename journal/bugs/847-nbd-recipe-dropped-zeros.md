# 847: with QEMU 7.2, the manual's recipe gave a deleted file's bytes for zeros

**How it showed.** On ext4 with `data=journal`, `nodelalloc` or `dioread_lock`, a preallocated file had old bytes.

**Cause.** QEMU 7.2's FUSE export turns a punched hole into a discard, which it drops with success by default. The gateway never sees it.

**Fix.** The recipe has `discard=unmap`. A host that was set up by the old one must add it. There is no other cost.

**Test.** `a_discard_gives_zeros_with_the_options_of_the_manuals_recipe` takes the options from the manual.

Found by an independent review of 0.4.0, whose case is listed under this number.
