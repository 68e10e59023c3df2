# 313: a cluster whose names had only IPv6 addresses never formed

**Cause.** Callers dialled the name's IPv6 address, and its owner listened on `0.0.0.0`.

**Fix.** A process looks its own name up as it starts. If that has only an IPv6 address, and not `::1`, it listens on both families.
Every other process listens as before, so a machine without IPv6 opens no such socket.

**Test.** `only_a_name_that_others_may_dial_over_ipv6_listens_on_it`. The first case now forms its cluster on real processes.

**Cost.** A look-up at the start, and one more for metrics. If the host maps its own name to loopback or IPv4, the process listens on IPv4 alone.

**Tried against it.** With `bindv6only=1`, the metrics port of an IPv6-only name refused the IPv4 callers that it used to answer. It is now
opened like the other ports: `a_metrics_port_on_ipv6_answers_ipv4_callers_whatever_the_hosts_default`.
A mute name server delayed each look-up by the resolver's 10 s: a coordinator with a name for both addresses listened after 20 s instead of at once.
Each now gets 1 s: `a_look_up_that_is_slow_to_answer_is_not_waited_for`.

**A name that resolves late.** A process whose IPv6-only name was unknown at its start stayed on IPv4 until it was restarted. It now listens on both families
whenever it cannot tell: `a_process_is_reached_at_an_ipv6_name_that_was_unknown_at_its_start`. That opens its ports on IPv6, where a firewall may not cover them.
Each still asks for a credential or a token. Doing so for every name would have opened them on hosts that have no use for it.

Found by: the review of 317d1f6.
