# 528: a new host at a drained server's address was refused

**How it showed.** `add-server` refused a host at that address if it was in another failure domain.

**Cause.** As in [527](527-a-drained-servers-address.md), the command took retired servers from the map, and so took the new host for the old one.

**Fix.** A retired server that the file does not list returns only if the domain is its own, or none is given. Otherwise the host is a new server. The refusal for a listed one says to take it out of the file.

**Test.** `a_host_of_another_domain_at_a_drained_servers_address_is_a_new_server`.

**Cost.** None.

Found by: a separate check of the operator's tools.
