# 1693: The manual's recipe for LUKS could replace a disk's key

- **Found by.** Reading the recipe against the steps that the same page goes on to advise.
- **How it showed.** It was not run that way. "Do the same for a slower disk", a disk's replacement and a second run by mistake all repeat it with the same server's id.
  Its first command then wrote a new key over the one in use, so that disk would not have opened after the next boot.
- **Cause.** The key's file and the mapped device were named after the server, and not after the disk. Pasted into a shell, the later lines also ran after one had failed.
- **Fix.** Both are named after the disk's own UUID, the mount point is a parameter, and the recipe stops at its first error.
- **Test.** `tests/guest/encrypted_disk.py` runs it a second time on the disk in use, and then boots from that.
