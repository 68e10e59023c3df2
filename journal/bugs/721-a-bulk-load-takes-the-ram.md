# 721: a bulk load took a quiet volume's RAM

Each unread block passed the policy's time, so a quick load aged every other block past the horizon. And unread blocks shared a class with those that had been written and then read, so they looked valuable.

Unread blocks beyond the number of read ones now pass no time and are worth nothing. The others are worth no more than the first guess (0dfdf47a).

| hits in `bulk_load`, by writes for each read | 1 | 30 | 300 | `night-batch` |
|---|--:|--:|--:|--:|
| before | 87% | 69% | 2% | 58.86% |
| only the first change | 90% | 88% | 80% | 58.87% |
| **both** | 99% | 99% | 99% | 58.84% |
| a quarter of their worth, and a lead of a whole RAM | 99% | 77% | 75% | 58.89% |
| no unread block is worth anything | 99% | 99% | 99% | 58.76% |

The last is simpler, but could never learn that a database reads what it has just written.

RAM's share of storage reads, from `onecopy plan --ram 23%`, before and after: OLTP 48.04 and 48.04, P6 90.26 and 90.29, ORM-busy 72.97 and 72.96, `larkspur` 69.58 and 69.57,
`write-heavy` 68.54 and 68.53, `write-bursts` 73.55 and 73.75.

**Cost.** A table that is loaded into a full RAM is first read from flash.
