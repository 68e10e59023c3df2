# 810: both copies on one host

**Found by** an independent review of 0.4.0, case loss/host_in_two_domains.py.

**How it showed.** After `update-servers`, or `add-server` at a drained server's address, a host had servers in two domains that mirrored each other. `status` was silent.

**Cause.** Only the command checked "one host, one domain", and only for a new entry.

**Fix.** The map's rules check it for every server that is added or moved. Others are not checked, so a cluster that already has the fault can be mended.
`add-server` prefers the neighbours' domain to a drained server's, and `status` gives `same-domain` for two copies on one host. Nothing else was tried.

**Cost.** A host's servers must change their domain in one `update-servers`. Two names for one machine still pass for two hosts.

**Test.** `no_host_gets_servers_in_two_domains`.
