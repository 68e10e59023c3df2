# 920: A restart of the servers let a second engine in

- **Found by** an independent review of 0.4.0, case untrue/restart_of_the_servers_lets_a_second_engine_in.py.
- **How it showed.** A plain exclusive open ousted a running engine.
- **Cause.** A server that had only just started took a holder that it had not heard for gone.
- **Fix.** For its first 3 s, it gives no answer about a holder that has yet to connect.
- **Test.** That case.
- **Cost, and what is left.** An open after a dead holder waits for up to 3 s from the servers' start. An outage of the network with no restart was [1002](1002-an-outage-is-no-sign-of-a-dead-engine.md).
