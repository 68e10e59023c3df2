# A quick first build

**Problem.** The README's first command, `cargo run --release -- demo`, compiled for five minutes on 32 cores. With fat LTO and one codegen unit,
the last step uses one core.

These are clean builds of the binary on 32 idle cores, in turn, with the crates already fetched:

| profile | wall, s | CPU, s |
|---|---|---|
| `dev`, which is optimised | 71, 74, 75 | 1,207 to 1,252 |
| `release` without LTO or debug information, in 16 units | 56, 62, 65 | 830 to 924 |

**Done** (4cf92154). The second is the profile `quick`. Unlike `dev` it has no debug assertions, which would colour the demo's figures. What is left is
mostly one chain: AWS-LC's C code takes 20 to 24 s, and the coordinator 15 to 17.

**What lost.** Making `release` itself quick would need no flag. But `cargo install` and the Debian package use that profile, and must keep their speed.

**Cost.** A newcomer who goes on to install compiles again. The speed of a `quick` binary was not measured, so no figure in the manual comes from one.
