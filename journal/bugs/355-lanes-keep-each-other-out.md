# A node's lanes kept each other from connecting, for good

**How it showed.** Two SQLite tests hung on an overloaded host. Their proxy had dropped the servers' answers for a while, and the connections of that time stayed deaf. Minutes later the node still dialled every 2 s, and got no welcome.

**Cause.** A server admits a lane's dial only once the node has vouched for it on its other connections, or those have gone silent. Each lane complained of its own server on an idle connection to the other lane's server.
So those connections kept speaking, could not hear the question, and were never found dead, as a complaint needs no answer. This was read from the node's system calls and its code.

**Fix.** A complaint now has its connection tested with a renewal. One that does not answer is closed after 2 s.

**Test.** `lanes_that_complain_on_links_that_are_deaf_do_not_keep_each_other_out`, which fails without the fix.

**Cost.** While a node complains, it sends up to four more renewals a second on each connection that carries a complaint.

Found by: a run of the tests under load.
