# 1076: a server that was cut from the leading coordinator could not start

**Found by** reading, during the fix of 912.

**How it showed.** It waited for its first map for as long as the cut lasted, though it reached two coordinators of three.

**Cause.** Only the leader admits a server. A running one [asks for another leader](404-the-lead-follows-a-stranded-server.md) when its proposals wait, and a starting one has none.

**Fix.** A start that has heard no leader for 3 s asks in the same way. A tunnel, as nodes have, was not built: the server needs a direct link for its notes anyway.

**Test.** `a_server_starts_though_it_is_cut_from_the_leading_coordinator`.

**Cost.** Such a start takes 3 s more, and moves the lead. Before version 6 is finalized, one whose last commit looks torn still waits for the cut to end.
