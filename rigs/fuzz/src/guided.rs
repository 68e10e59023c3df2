//! Runs the target that `FUZZ_TARGET` names under libFuzzer, with its samples added to `corpus/`.
#![no_main]

use std::sync::LazyLock;
use std::{env, fs};

use onecopy_fuzz::{TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.into_iter().find(|target| target.name == name).expect("FUZZ_TARGET names a target")
});

fn write_samples() {
    fs::create_dir_all("corpus").expect("this directory is writable");
    for (number, sample) in (TARGET.samples)().iter().enumerate() {
        fs::write(format!("corpus/sample-{number}"), sample).expect("the disk has room");
    }
}

libfuzzer_sys::fuzz_target!(init: write_samples(), |bytes: &[u8]| {
    (TARGET.parse)(bytes);
});
