# 2801: a host that missed `retire` let the old authority in

**Found by** an independent test of the roles and the change of authority in 0.6.0.

**How it showed.** A server was down for the last step, and came back with the file of `switch`. A credential from before the change read and wrote a block there, and `status` was healthy.

**Cause.** Which authorities count was only in each host's file, and the files of the last two steps accept each other.

**Fix.** An authority has a serial, the first eight bytes of its public key, and `retire` revokes that. So it spreads, is stored, outlasts a restore and is confirmed just as any revocation, with no new message.
Wherever a credential's serial is looked up, its authority's is too: in handshakes, signed statements, a server's hearsay and the coordinators' vouching.

That takes effect everywhere at once. So `retire` first dials each server and coordinator, and changes nothing while one shows a credential of the old authority.
It exits 0 if a process is down, and names it, since the files must still be handed out.

| option | why it lost |
|---|---|
| Warn in `status` of a process that trusts two authorities | It would go on letting the old one in |
| A list of retired authorities in the map | Every way by which a revocation travels would need a twin |
| Have the files of `retire` and `switch` refuse each other | No order of handing them out would keep the cluster serving |

**Tests.** security/a_host_that_missed_retire_lets_the_old_authority_in.py, and `a_host_without_the_file_of_switch_stops_retire_and_one_without_that_of_retire_obeys_it`.

**Cost.** `retire` needs version 8, as an older process would confirm the serial and not act on it. All connections from before `switch` now end at one moment, and no longer host by host.

**What is left.** A library of 0.6.0 believes a server with the old authority's credential until it has its last file.
