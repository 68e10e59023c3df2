# 2811: a coordinator's tunnel outlived its credential

**Found by** an independent test of the roles and the change of authority in 0.6.0.

**How it showed.** Five seconds after a revocation or an expiry, the tunnel still carried bytes.

**Cause.** A coordinator checks a credential at each message, and sees none in a tunnel.

**Fix.** It checks a tunnel's caller four times a second.

**Test.** security/coordinators_tunnel_outlives_a_revocation.py, in both forms.

**Cost.** That timer.
