# 214: a stolen server's key had credentials refused

**How it showed.** With server 0's key, one frame told server 1 that every other credential was revoked. Once it heard no leading coordinator, it refused the administrator. Two such keys could have the coordinators refused too.

**Cause.** Servers [pass revocations on](201-revocation-misses-a-server.md) to partners and nodes that may hear no coordinator, and their bare word counted.

**Fix.** A server must show an attestation: the serials, signed by a coordinator or an administrator that the hearer does not know to be revoked. A coordinator signs its list as it tells a server,
and `credential revoke` signs the serial that it tells. Those are the two ways in which a server learns of a revocation, and it hears a leader before it serves. So nothing needs to be stored.
The earlier limits on a server's word stay, as the signer's key may be a revoked one.

| option | why it lost |
|---|---|
| believe no server | 201 comes back |
| keep the administrator's signature in the map | new formats, and earlier revocations have none |

**Tests.** `a_servers_key_has_nobody_refused_at_a_server_that_hears_no_leader` tries the server's own signature, a coordinator's for another serial, and that one with more serials added.
`a_partner_passes_a_revocation_on` and `a_server_passes_a_revocation_on_to_its_nodes` show that true news still travels.

**Cost.** A signature for each server's connection to a coordinator, once anything is revoked. `Reply::Attested` is new, and `Query::Revoke` and the servers' frame have a signature.
Of over 32,768 revocations, a coordinator attests only that many.

Found by: a separate check of the fix of 201.
