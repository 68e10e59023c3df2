# A release build that is guided by counts

## The problem

At the peak two servers share a core, so each has 41 µs for a read. They needed 43 to 48, and got by only because their queues made batches.
The bare messages take 21. Two fifths of a lane's work was our own code, and no function of it had over 1%, but for `memmove`.
So there was nothing to tune by hand, and a tenth less work would end the queues.

## What each option gave

The peak on a Zen 3 with Linux 6.18, `--ram 13MiB`, and two runs each, in turn. Times are µs. The two halves are from different hosts, which withheld up to 2% of the CPU.
The scripts and switches are in commit fedd2fc8.

| build | servers' work for a read | nodes' | hit p50 | mean miss |
|---|---|---|---|---|
| thin LTO, 16 units, no rests | 45.5, 41.5 | 28.3, 26.7 | 711, 408 | 2,519, 1,130 |
| with a copy of the code on huge pages | 43.6, 42.7 | 27.1, 26.5 | 553, 450 | 1,318, 1,263 |
| **guided** | 38.3, 37.2 | 25.1, 24.8 | 269, 211 | 889, 530 |
| guided, with that copy | 39.5, 38.3 | 25.8, 25.5 | 294, 268 | 883, 801 |
| and the heap on huge pages too | 38.8, 38.3 | 25.3, 24.8 | 295, 243 | 795, 672 |
| fat LTO, one unit, [dealt cores](the-peaks-tail.md) | 41.3, 42.5 | 26.5, 26.7 | 360, 428 | 1,021, 913 |
| **that, guided** (f5014469) | 37.8, 38.4 | 24.7, 24.9 | 216, 234 | 488, 554 |
| thin LTO, one unit, guided | 38.6, 38.8 | 25.1, 25.0 | 235, 259 | 558, 590 |

On a twelfth, in one pair of runs, the counts alone took a hit's p50 from 59 to 50, its p99 from 207 to 168, and the mean miss from 129 to 115.

**Huge pages were a wrong guess.** That kernel gives a file's code none, so [the earlier change](huge-pages-for-code.md) had done nothing there. A private copy gets them, and adds nothing to the counts.
The heap alone, by `glibc.malloc.hugetlb=1` with one arena, gave 46.1 and 44.6 µs against 46.3 and 47.9. That does not pay for another allocator. A full-size server's tables may still gain, which we did not time.

## How users get it

| option | verdict |
|---|---|
| A second command that trains and builds | Not built. It takes two builds and a cluster, so few would run it. |
| `rustflags` in Cargo's configuration | Not built. They apply to debug builds too, and a relative path is wrong for every dependency. |
| A wrapper for the workspace | Not built. Its absolute path enters every symbol, and it leaves out the dependencies. |
| **A script as `build.rustc`, and the counts in the tree** | Chosen. It leaves room for a caching wrapper, and passes other builds through. |

Counts are found by symbol, and Cargo salts symbols with every feature and dependency. So `-p onecopy` and a plain build would need different files. The script salts them with the package's name and version alone.
Local functions are also named after their codegen unit, so only a build with one unit is guided.

The training has seven loads on two clusters, and the library's calls. `larkspur` is among them, at another size and rate. SQLite, NBD, PostgreSQL, traces and failures are not.
The file is sparse, so a function that never ran is compiled as usual, and not for size.

## What it costs

A binary file of 3 MB, and a program that is 9% larger. The counts age silently as the code changes, and another compiler ignores them.
A database that builds the Rust library in its own project gets none of this, so `bench`'s nodes are flattered by 7%.
