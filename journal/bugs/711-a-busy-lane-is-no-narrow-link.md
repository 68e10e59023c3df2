# 711: nodes took a busy lane for a narrow link

Slow hits make a node send evictions without their bytes, unless the server is saturated. Only the answer to a renewal said so, and grants spare a busy node its renewals.

A saturated lane now says so by itself, at a tick, which comes before a node's 50 ms of slow hits (c197197c). Having nodes ask would cost a round trip every 25 ms on each link.

One run each of `onecopy-compare goal one-server`, on a quiet EPYC, with the message switched off and on:

| | hits a second | evictions shipped |
|---|--:|--:|
| one lane | 99,000, then 125,000 | 59%, then 100% |
| eight lanes | 497,000, then 581,000 | 78%, then 100% |
