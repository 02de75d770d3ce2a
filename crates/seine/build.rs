//! mimalloc's bindings name only some of its options, and their numbers differ between versions.
//! So the numbers come from the header of the very copy that is linked.

use std::path::Path;
use std::{env, fs};

fn main() {
    let folder = env::var_os("DEP_MIMALLOC_INCLUDE_DIR").expect("libmimalloc-sys exports it");
    let header = Path::new(&folder).join("mimalloc.h");
    let text = fs::read_to_string(&header).expect("mimalloc has a header");
    let (_, options) = text.split_once("enum mi_option_e {").expect("it lists its options");
    let names = options.lines().filter_map(|line| line.trim_start().strip_prefix("mi_option_"));
    let numbers = ["purge_delay,", "minimal_purge_size,"].map(|wanted| {
        names.clone().position(|name| name.starts_with(wanted)).expect("it has the option")
    });
    let out = Path::new(&env::var_os("OUT_DIR").expect("Cargo sets it")).join("heap_options.rs");
    fs::write(out, format!("{numbers:?}")).expect("the build may write there");
    println!("cargo::rerun-if-changed={}", header.display());
}
