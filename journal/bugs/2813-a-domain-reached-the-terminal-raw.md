# 2813: an operator's domain reached an administrator's terminal raw

**Found by** an independent test of the roles and the change of authority in 0.6.0.

**How it showed.** A `domain` with an escape sequence and a line break went into the map, and `update-servers` printed it as it was.

**Cause.** Nothing checked or escaped it.

**Fix.** A cluster file with a control character in a domain is refused. `update-servers` escapes the map's addresses and domains, as an order need not come from our tool.

**Test.** security/an_operators_domain_reaches_the_terminal.py.

**Cost.** None.
