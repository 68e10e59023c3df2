//! Records the counts that guide a release build.

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::TARGET;

pub fn run(shell: &Shell) -> Result<()> {
    let libraries = cmd!(shell, "rustc --print target-libdir").read()?;
    let _path = shell.push_env("PATH", format!("{libraries}/../bin:{}", shell.var("PATH")?));
    cmd!(shell, "llvm-profdata --version")
        .run()
        .context("this needs rustc's own llvm-profdata; try `rustup component add llvm-tools`")?;

    let (dir, host) = (TARGET.join("train"), cmd!(shell, "rustc --print host-tuple").read()?);
    cmd!(shell, "cargo build --release --target {host} --target-dir {dir}")
        .args("-p onecopy -p onecopy-compare -p onecopy-client --bins --example waits".split(' '))
        .env("RUSTFLAGS", "-Cprofile-generate")
        // Neither changes what is counted.
        .envs([("CARGO_PROFILE_RELEASE_LTO", "false"), ("CARGO_PROFILE_RELEASE_DEBUG", "0")])
        .run()?;

    let (programs, counts) = (dir.join(host).join("release"), dir.join("counts"));
    shell.remove_path(&counts)?;
    cmd!(shell, "{programs}/onecopy-compare train {programs}/onecopy {dir}")
        .env("LLVM_PROFILE_FILE", counts.join("%4m.profraw"))
        .run()?;
    // Sparse, so that a function which never ran is compiled as usual, and not for size.
    Ok(cmd!(shell, "llvm-profdata merge --sparse {counts} -o .cargo/release.profdata").run()?)
}
