# 533: `volume list` hid the compression of a volume whose victim cache was off

**How it showed.** The upgrade step says to look there for volumes that are compressed. This one was missed, and was compressed once its cache was turned on.

**Cause and fix.** The column said only "off". It now says "off, compressed if on".

**Test.** `a_volume_is_compressed_only_while_that_is_asked_for`, which fails with the plain "off".

**Cost.** None.

Found by: a separate check of the operator's tools.
