# 931: the manual contradicted itself

**Found by** a review of a2ec272c, by reading.

**Cause.** Pages that repeated a rule were not changed with it.

**Fix.** The shorter manual of 3899fcad had dropped most of the lines. Three were left. The majority's return now points to 410, equally slow servers to 420, and the wire format names both versions.
The sentence of `onecopy.h` on `update` agrees with the library's page, and stays.

**Test.** None, but for `tests/links.py`. **Cost:** none.
