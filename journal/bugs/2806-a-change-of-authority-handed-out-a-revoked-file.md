# 2806: a change of authority handed out a revoked file, and dropped a valid credential

**Found by** an independent test of the roles and the change of authority in 0.6.0.

**How it showed.** A name had been issued again by mistake, and that serial revoked. `add` said to copy the revoked file over the working one, and no step named the valid credential.

**Cause.** The steps took any file of a holder's name for that holder's credential.

**Fix.** They list only valid files. Each valid credential in the register that has no valid file with the same rights is named as missing, by `retire` too, before the register forgets it.

**Test.** security/authority_change_drops_a_valid_credential.py.

**Cost.** `add` needs the coordinators, as the other steps did.
