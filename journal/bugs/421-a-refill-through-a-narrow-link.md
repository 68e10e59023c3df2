# Writes waited for a server that was refilled through a narrow link

A server came back empty behind 1 Mbit/s, and writes on healthy nodes waited 10 to 15 s. Every write waits for a newcomer, and a newcomer that
spoke had not failed.

It now fails by the [same rule](420-a-slow-link.md) as a mirror, and gets no resync for 5 s. With real processes the longest call took 1.2 s.
`writes_do_not_wait_for_a_server_that_is_refilled_through_a_narrow_link` fails without that rule.

The cost is that such a server catches up only once its link carries the shard's writes.

Found by: the review of 317d1f6.
