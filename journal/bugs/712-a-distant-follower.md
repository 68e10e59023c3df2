# 712: a distant coordinator fell behind without bound

**The problem.** A follower gets one request in each round trip, and that held 64 entries. Under writes the leader commits hundreds each second.
In the simulator, with a round trip of 600 ms, the follower had 1,221 of 9,036 entries after 12 s. A failover that needed it would have waited for the rest.

**Fix** (a549223f). A request holds all that the follower lacks, up to 32,768 edits. That is as much as 64 full batches could hold before, so a narrow link carries no more floors in one request than it did.
In `a_distant_follower_keeps_up_with_steady_writes`, it has each entry within three round trips.

**Not built.** Several requests in flight would save up to one round trip more, but a connection between coordinators pairs each request with its answer.
A higher count of entries alone would leave a request's size unbounded.

**Cost.** None was measured. `status` still does not show how far a follower is behind.
