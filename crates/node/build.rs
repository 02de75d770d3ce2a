//! Names this build after the sources that decide its answers and its formats: `ingest`, the
//! crates of the workspace that it depends on, and the versions of all libraries. No path, time or
//! compiler enters the name, so every machine gives the same source the same one.

use std::collections::BTreeSet;
use std::fs;
use std::hash::Hasher;
use std::path::{Path, PathBuf};

use siphasher::sip::SipHasher13;

fn main() {
    let mut files = BTreeSet::from(["../../Cargo.toml".into(), "../../Cargo.lock".into()]);
    add_crate("ingest", &mut files);
    let mut hasher = SipHasher13::new();
    for path in files {
        println!("cargo::rerun-if-changed={}", path.display());
        // A checkout may have changed the ends of lines.
        let text = read(&path).replace("\r\n", "\n");
        hasher.write(format!("{} {}\n{text}", path.display(), text.len()).as_bytes());
    }
    let (version, digest) = (env!("CARGO_PKG_VERSION"), hasher.finish());
    println!("cargo::rustc-env=SEINE_BUILD={version}+{digest:016x}");
}

/// The crate `seine-NAME` is in the folder `NAME`, beside this one.
fn add_crate(name: &str, files: &mut BTreeSet<PathBuf>) {
    let folder = Path::new("..").join(name);
    let manifest = read(&folder.join("Cargo.toml"));
    if files.insert(folder.join("Cargo.toml")) {
        add_sources(&folder.join("src"), files);
        let lines = manifest.lines().skip_while(|line| line.trim() != "[dependencies]").skip(1);
        let lines = lines.take_while(|line| !line.starts_with('['));
        for dependency in lines.filter_map(|line| line.strip_prefix("seine-")) {
            add_crate(dependency.split(['.', ' ']).next().unwrap_or(dependency), files);
        }
    }
}

fn add_sources(folder: &Path, files: &mut BTreeSet<PathBuf>) {
    for entry in fs::read_dir(folder).expect("each crate has sources") {
        let path = entry.expect("its sources can be listed").path();
        if path.is_dir() {
            add_sources(&path, files);
        } else if path.extension().is_some_and(|extension| extension == "rs") && path.exists() {
            files.insert(path);
        }
    }
}

fn read(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}
