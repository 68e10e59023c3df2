# 426: a link that drops large packets sometimes stalls calls

**How it shows.** Every packet over 1,400 bytes to and from one server is dropped, under load. Normally its partners take over within 2 s. Now and then calls wait
until the link is mended: in 3 of 30 runs at 317d1f6 and 1 of 30 at 39ff383, side by side, and once for 28.6 s in a longer run. No answer was wrong.

**Cause.** Not traced. Small messages still pass, so the sick server may reach the coordinators first and win its shards, as in bug 403.

**Test.** `failover/grey.py mtu:s3` in `tests/known_issues`, which passes most of the time. No fix has been tried.
