# 850: A read-only stream stopped the coordinators

- **Found by** an independent review of 0.4.0, case security/readonly_stream_stops_the_coordinators.py.
- **How it showed.** Other volumes timed out, and the credential could not be revoked.
- **Cause.** A link never yielded while it had frames, on the thread that also gave leases and took commands.
- **Fix.** Each frame spends the task's budget, and nodes' credentials have a runtime of their own.
- **Test.** That case.
- **Cost, and what is left.** One more thread. Handshakes and the queue of orders are still shared.
