# 217: a server could pass a revocation on with an expired signature

**How it showed.** It was not seen in a run. Of several [attestations](214-a-servers-word-on-revocations.md) of a serial, a server chose by the signer's serial. A hearer rejects one whose signer has expired, and so would not hear of the revocation.

**Cause and fix.** The choice passed over revoked signers only. It now passes over expired ones too, and prefers the signer that expires last.

**Test.** `a_server_passes_on_the_signature_that_expires_last`. **Cost.** None.

Found by: reading the fix of 214.
