//! The cluster's crates form layers, so that it can be read from the bottom up, or one part of the
//! pipeline at a time, and an edit of one part compiles no other.

use std::fs;
use std::path::Path;

/// From the bottom up. A crate depends only on lower layers.
const LAYERS: &[&[&str]] = &[
    &["message"],
    &["actor", "stored"],
    &["group"],
    &["journal", "worker", "vault", "store", "alert-log", "control", "archiver"],
    &["cluster"],
];

fn layer(name: &str) -> Option<usize> {
    LAYERS.iter().position(|crates| crates.contains(&name))
}

fn forbidden_dependencies<'a>(name: &str, manifest: &'a str) -> Vec<&'a str> {
    let names = manifest.lines().filter_map(|line| line.strip_prefix("seine-"));
    let names = names.filter_map(|rest| rest.split(['.', ' ']).next());
    names.filter(|other| layer(other) >= layer(name)).collect()
}

#[test]
fn each_crate_depends_only_on_lower_layers() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    for name in LAYERS.concat() {
        let manifest = fs::read_to_string(crates.join(name).join("Cargo.toml")).unwrap();
        let others = forbidden_dependencies(name, &manifest);
        assert!(others.is_empty(), "{name} depends on {others:?}, which is not below it");
    }
}

#[test]
fn a_dependency_above_or_beside_is_found() {
    let found = |manifest| forbidden_dependencies("journal", manifest);
    assert!(found("seine-message.workspace = true\nseine-model.workspace = true").is_empty());
    assert_eq!(found("seine-cluster.workspace = true"), ["cluster"]);
    assert_eq!(found("seine-control = { path = '../control' }"), ["control"]);
}
