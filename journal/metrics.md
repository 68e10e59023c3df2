# Metrics without touching the data path

A server is one thread that owns its counters. A scrape must not make it share them, and `/livez` must notice when that
thread is stuck, which an HTTP thread beside it would not.

| option | verdict |
|---|---|
| Atomic counters in a registry | Not built. It puts shared state into state machines that the simulator runs, and says nothing about a stuck thread. |
| The thread publishes a snapshot each tick | Not built. It works, but is a second way to the same figures, and coordinators would need a third. |
| The HTTP thread asks its own process, as `status` does | Chosen. One rule in the handshake lets a server inspect itself. The link is kept, and asked ten times a second at most. |

With only the main thread of a server paused, through `ptrace`, `/livez` gave 503 after 3.1 to 3.2 s, and 200 again once it ran.

## Waits

A flash read, a peer's answer and a write span several events, each of which has the time already, so they cost an addition.
A RAM hit is answered within one event, and would always show zero. So the event loop reads the clock when it wakes and
after it has sent, and all of that round's hits share the difference. Two clock reads, the histogram and the sample of hot
blocks took 57 ns together in a loop of 20 million, on a busy machine. `demo` there gave 36 to 52 µs for a RAM hit, so no wait is
sampled. We did not look for that difference end to end, as it is far below the spread between runs.

Hot blocks are sampled, since counting them all would need a table: one request in 61 goes to a ring of 256, and `top` does
the arithmetic.

## What the real Prometheus caught

The first histograms had no `+Inf` bucket. We had passed `f64::MAX` as the last bound, and the library wants infinity. The
page parsed and the counts were right, so our own test passed; every `histogram_quantile` on the dashboard was empty.
The test now wants a number from each panel's query, and from each series that a rule names. The dashboard itself has not
been loaded into Grafana.

## Who may scrape

Counts are not secrets, but a database's request rate is its owner's business, and every other port asks who calls.

| option | verdict |
|---|---|
| Leave it open, on loopback | The first release. A remote Prometheus means opening it to all. |
| Mutual TLS with the cluster's authority | Tried with Prometheus 2.42: `x509: malformed extension OID field`. Go reads no arc over 31 bits, and ours has 63, so every credential would have to be issued again. The HTTP thread would also have to follow revocations, and probes would need a second port. |
| A token, in a file on each host | Not built: one more secret to hand to 48 machines. |
| A token whose digest is in the cluster file | Chosen. Hosts have that file already, Prometheus needs one line, and a file without the key works as before. |

The price is that the token crosses the network in the clear, and that replacing it takes a rolling restart.

## Each volume's name and waits

The label `volume` was an id, and users' queries have it, so `name` stands beside it. Three histograms for each volume could add 300 bytes to a status, of which
`status` fetches one from every server. So they have a paged query that only the server's own metrics ask.

A RAM hit has no wait of its own: a round's hits share one. To split that by volume, each hit would have to note its volume until the round ends, for figures that
differ only by which rounds a volume fell in. So there is no `ram` tier by volume, and the histograms lie in a table that a hit does not touch. A miss and a write pay two lookups.
