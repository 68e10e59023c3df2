# Datagrams lost to TCP

**Problem.** Sockets take [36 of a read's 81 µs](a-nodes-side-of-a-miss.md#the-profile) at the peak. Datagrams with no acknowledgements or resends had saved 10 to 13% of the CPU.
Real ones would replace TCP if, encrypted at an MTU of 1,500, they saved 15% of the CPU or a quarter of a hit's p99, and cost under 10% anywhere else.

**They carry 8% less at the peak, and save 7% of the work at best.** They win only when packets are lost. So TCP stays, and ports and firewalls are as they were.

| commit | |
|---|---|
| 2feeefdb | The transport and its tests. `ONECOPY_TRIAL_DATAGRAMS=all` turns it on |
| 88948519 | Its second way of receiving |
| 86318d6f | Switches for the bounds and the cipher. `trial/` has the commands |
| 81bb9824 | All of it is taken out: 1,600 lines, and the switches |

## The roofline

Encrypted at that MTU, a read takes 75 µs of samples in all processes, and `send` and `recv` are 27 of them. The copies into and out of the kernel, its buffers, IP and
the device stay with any transport. To save 15%, datagrams must remove 11 of the 27 and add nothing. TCP sends 2.6 segments for a read, about half of them bare acknowledgements.

## What was built

An ordered stream of bytes over UDP, beneath a link's TLS records. The rules saw no change.

- **Trains.** One send is a train of packets, which the kernel cuts up and joins again (GSO and GRO). Each packet repeats the train's header, so any one of them tells what is missing.
- **Keys.** A block is sealed once, as a record. A header is signed once, with a key derived from the connection's. Old train numbers and old bytes are ignored.
- **Acknowledgements.** A reply acknowledges its request, and the next request the reply. A bare one leaves after 0.6 ms for a request, and 5 ms otherwise.
- **Losses.** The receiver names its gaps after 60 µs or more. A sender that hears nothing asks with an empty train. The congestion window follows Reno, under a receive window of 1 MiB.
- **Sockets.** A lane's links share one, or at a server two, so that reads still go first.
- **TCP** keeps the handshake, and takes the stream back before a close or when datagrams stop passing. A link through a proxy never leaves it.

The stream has no I/O, and was tested with lost, doubled, reordered, changed and replayed packets. With one of 12 servers killed under 164,000 reads a second, the longest read took 13 ms.
Its share of a path beside TCP was not measured, and the return to TCP was tested only at a close.

## Results

32 cores of a Zen 3, thin LTO, and `onecopy-compare goal` with `--duration 2s --ram 24MiB`. The variants took turns. Cells are the median and range of three runs, in µs.
Work is that of all processes for one read, without idle polling.

| | | TCP | datagrams |
|---|---|--:|--:|
| the peak, encrypted at 1,500 | thousands of reads a second | 412 (405-428) | 379 (358-386) |
| | RAM hit, mean | 2,262 (1,592-2,453) | 9,957 (7,869-33,492) |
| | p99 | 12,509 (8,167-16,114) | 48,759 (37,782-218,628) |
| | work | 91 (80-92) | 98 (97-107) |
| a third | mean | 307 (204-475) | 386 (315-620) |
| | p99 | 1,458 (971-2,118) | 1,831 (1,658-1,836) |
| | work | 81 (76-82) | 75 (75-78) |
| a twelfth | mean | 59 (56-73) | 61 (60-68) |
| | p99 | 188 (170-213) | 181 (175-195) |
| | work | 117 (113-127) | 120 (120-122) |
| the peak on plain loopback, one run | thousands of reads a second | 442 | 429 |
| | mean, p99 and work | 604, 3,697, 70 | 1,157, 8,995, 78 |
| 1% of packets lost, in the clear | mean | 241 (230-309) | **118** (116-118) |
| | p99 | 5,063 (4,297-8,327) | **592** (578-626) |
| | a write's p99 | 9,650 (9,470-11,977) | **6,210** (4,633-6,300) |

Each step at the encrypted peak, in thousands of reads a second. Compare only within a row.

| | TCP | datagrams |
|---|--:|--:|
| `recvmmsg` takes 16 trains, and then their links have turns | 408-410 | 302-361 |
| the same, with TCP between servers | 408-410 | 348-363 |
| one train at a time, decoded while warm, and unacknowledged bytes in buffers of their own (one run) | 430 | 399 |
| that, with `poll` in place of epoll and every acknowledgement waiting 5 ms (one run) | 430 | 384 |

As a bound, the last also ran with unsigned headers and no `rep movsb`. On the third its work was still 75 (75-77), and its p99 1,994 (1,597-2,331).

## Where the saving went

One profile of each at the encrypted peak, in µs for a read. It did not count `recvmsg` apart.

| | TCP | datagrams |
|---|--:|--:|
| segments or trains | 2.6 | 1.3 |
| sending, with the receiver's half of the stack | 21.3 | 16.5 |
| our copies | 3.9 | 6.9 |
| our links' own code | 1.9 | 3.1 |
| setting up the cipher | under 1.2 | 1.9 |
| the cipher | 9.9 | 10.0 |
| everything | 74.8 | 79.9 |

Half the packets save the kernel 5 µs of sending, and we spend them again. The stream must keep each block until it is acknowledged, put a header into each packet, and take it out again.
TCP keeps the copy that it makes anyway, and has one header for a whole send.

## Wrong guesses

- **That reliability would be nearly free.** It took all that the bare datagrams had gained.
- **That the node would gain.** It is the process that runs out of time, and its work rose from 28 to 33 µs. On loopback its TCP acknowledgements are [already the server's work](cheaper-messages.md#acknowledgements).
- **That one system call for many peers would pay.** The version that read a train at a time was faster. We take the cause to be the CPU's cache, but changed the buffers in the same step.

## Other options

| option | verdict |
|---|---|
| Sealing each packet, which spares both extra copies | Not built. In the bare pattern it cost up to 2 µs more than one seal, so it might draw level with TCP |
| QUIC | Lost earlier: quinn took 31 to 40 µs for a request and its block, and our records over TCP 21 to 23 |
| io_uring, AF_XDP on veth, `sendfile`, busy polling | Gave nothing earlier |
| Datagrams only on a link that loses packets | A second transport and open UDP ports, for a fault that costs TCP 5 ms at p99 |
| TCP, reading with `MSG_PEEK` until the next request has left | Still 2,001 bare acknowledgements for 2,000 blocks. Only their moment changes |

All of this is one host. A card that offloads only TCP would treat datagrams worse: there even the bare ones lost.

## The cipher and the copies

The cipher is the largest single function. Without AVX-512, AWS-LC seals a block in 2.07 µs and ring in 1.14. On a busy Zen 5 they took 0.88 and 1.39.
But ring works only in place, which costs a copy. The same runs as above, all over TCP:

| | AWS-LC | ring | ring, and no `rep movsb` in `memcpy` |
|---|--:|--:|--:|
| the peak: p99 | 12,509 (8,167-16,114) | 9,642 (8,954-13,812) | |
| work | 91 (80-92) | 89 (86-89) | |
| a third: p99 | 1,458 (971-2,118) | 1,046 (799-1,584) | 849 (705-962) |
| work | 81 (76-82) | 81 (76-82) | 77 (75-77) |
| a twelfth: p99 | 188 (170-213) | 185 (176-189) | |

Ring alone was within the noise, [as before](authentication.md#on-a-processor-without-avx-512).

The last column had `GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold=1000000`. [A finer trial](copies-and-the-cipher.md) then told the two apart, and both were taken in.
