# 1055: A rebuild waited 5 s for a frozen server

- **Found by.** `no_acknowledged_commit_is_lost_with_the_host`, whose takeover beside a frozen server took 11.3 s of the 10 allowed.
- **Cause.** A rebuild or a start first lists a few blocks. The listing dialled the frozen server, and read the map again only after that had timed out.
- **Fix.** The agent watches the map meanwhile, and starts another listing when a primary changes. Such a rebuild took 8.2 s, and now takes 5.2 s. With no fault it took 3.1 to 4.6 s on that busy machine.
- **Tried.** Timeouts that double from 0.5 s. A failover of just over 1.5 s would have cost 3.5 s.
- **Test.** The one that found it.
- **Cost.** None. Most of a takeover's rest is timers: a lease for each of the two attachments, and more if a server has just come back.
