# 737: hosts with only IPv6 and Debian's `127.0.1.1`

**Cause.** A process [chose its family](313-ipv6-names.md) by looking its own name up. Debian answers with `127.0.1.1`, so it listened on IPv4 while the others dialled IPv6.

**Fix** (70f8231a). A loopback answer counts as none, and the process listens on both families.

**Test.** `hosts_with_only_ipv6_form_a_cluster_though_each_has_its_own_name_on_loopback`.

**Cost.** Such a host's ports are open on IPv6 even if the cluster uses IPv4. Each still asks for a credential or a token.
