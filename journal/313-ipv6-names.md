# 313: a cluster whose names had only IPv6 addresses never formed

**Cause.** Callers dialled the name's IPv6 address, and its owner listened on `0.0.0.0`.

**Fix.** A process looks its own name up as it starts. If that has only an IPv6 address, and not `::1`, it listens on both families.
Every other process listens as before, so a machine without IPv6 opens no such socket.

**Test.** `only_a_name_that_others_dial_over_ipv6_listens_on_it`. The first case now forms its cluster on real processes.

**Cost.** A look-up at the start, and one more for metrics. If it fails, or the host maps its own name to loopback or IPv4, the process listens on IPv4 alone.
