# 2812: a server's refusals lacked the name or the serial

**Found by** an independent test of the roles and the change of authority in 0.6.0.

**How it showed.** The access log's line for a credential that expired on an open connection named nobody. Those for an operator's `read` and for a retired authority had no serial.

**Cause.** The link was gone by then, so the caller was rebuilt from the error, and only a revocation's has all three.

**Fix.** The links keep what the last closed one had proved, and the line takes that.

**Test.** security/a_servers_refusal_names_nobody.py.

**Cost.** One copy of a pass for each link that closes.
