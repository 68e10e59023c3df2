# 527, 528: a drained server's address stood in the way of `add-server`

**How it showed.** Once a server had moved to the address of a drained one, every `add-server` failed with "two processes have the address" (527). A new host at that address was refused if it was in another domain (528).

**Cause.** The command filled the cluster file up with all the map's servers, retired ones too.

**Fix.** It leaves out a retired server that the file does not list, unless that very one is being added again. Its id is still never given out again. The refusal for a listed one says to take it out of the file.

**Tests.** `a_server_is_added_after_another_has_moved_to_a_drained_ones_address` and `a_host_of_another_domain_at_a_drained_servers_address_is_a_new_server`.

**Cost.** None.

Found by: a tester of the operator's tools.
