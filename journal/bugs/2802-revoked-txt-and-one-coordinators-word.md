# 2802: coordinators ignored `revoked.txt`, and attested any administrator's word

**Found by** an independent test of the roles and the change of authority in 0.6.0.

**How it showed.** A coordinator missed a revocation and started alone, with the serial in its `revoked.txt`. The revoked administrator told it to refuse the true one. It attested that to every server, for good.

**Cause.** Only tools and nodes read the file. And `Call::Refuse` made a serial revoked with no leader and no entry in the log.

**Fix.** Every process reads the file when it starts. It refuses those serials, but neither stores nor attests them, so a wrong list harms only its own host. `Call::Refuse` now only asks whether the log has the revocation.

**Tests.** security/a_coordinator_ignores_revoked_txt.py, and `a_coordinator_refuses_what_its_host_lists_and_passes_on_only_what_its_log_has`.

**Cost.** A coordinator that is cut from the others accepts a revoked credential until it hears them. It can decide nothing meanwhile, and `revoke` names it, as it did before.

**What is left.** A server takes an administrator's word, so that one which is cut from the coordinators can be told. If it has missed a revocation in every way, the revoked administrator can have that one server refuse others. `revoke` fails and names such a server.
