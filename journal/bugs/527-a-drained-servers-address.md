# 527: a drained server's address stood in the way of `add-server`

**How it showed.** Once a server had moved to the address of a drained one, every `add-server` failed with "two processes have the address".

**Cause.** The command filled the cluster file up with all the map's servers, retired ones too.

**Fix.** It leaves out a retired server that the file does not list, unless [that very one](528-a-new-host-at-a-drained-address.md) is being added again. Its id is still never given out again.

**Test.** `a_server_is_added_after_another_has_moved_to_a_drained_ones_address`.

**Cost.** None.

Found by: a separate check of the operator's tools.
