//! The committed header and pkg-config file match the code.

use std::path::Path;
use std::{env, fs};

const CRATE: &str = env!("CARGO_MANIFEST_DIR");

#[test]
fn the_header_is_the_generated_one() {
    let (root, mut generated) = (Path::new(CRATE), Vec::new());
    let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs"));
    builder.generate().unwrap().write(&mut generated);
    let header = root.join("include/onecopy.h");
    if env::var_os("UPDATE_HEADER").is_some() {
        fs::write(&header, &generated).unwrap();
    }
    let is_current = fs::read(header).unwrap() == generated;
    assert!(
        is_current,
        "run `UPDATE_HEADER=1 cargo test -p onecopy-capi`, and mind the ABI version"
    );
}

#[test]
fn pkg_config_gives_the_crates_version() {
    let line = format!("Version: {}\n", env!("CARGO_PKG_VERSION"));
    assert!(include_str!("../onecopy.pc").contains(&line));
}
