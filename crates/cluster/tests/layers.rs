//! The crate's modules form layers, so that it can be read from the bottom up, or one part of the
//! pipeline at a time.

use std::fs;
use std::path::Path;

/// From the bottom up. A module imports only from lower layers, which also rules out a circle.
const LAYERS: &[&[&str]] = &[
    &["planted", "timing"],
    &["message"],
    &["actor"],
    &["group"],
    &["journal", "worker", "checkpoint_store", "store", "alert_log", "control"],
    &["keeper", "client"],
    &["malformed"],
];

fn layer(module: &str) -> Option<usize> {
    LAYERS.iter().position(|modules| modules.contains(&module))
}

/// The imports that break the rule, in a file of `module` that is `depth` modules below the root.
fn forbidden_imports(module: &str, depth: usize, text: &str) -> Vec<String> {
    let own = layer(module).unwrap_or_else(|| panic!("add the module {module} to a layer"));
    // In a file's own tests, each `super` stops one module short.
    let (code, tests) = text.split_once("\nmod tests {").unwrap_or((text, ""));
    let roots = [
        (text, "crate::".to_string()),
        (code, "super::".repeat(depth)),
        (tests, "super::".repeat(depth + 1)),
    ];
    let paths = roots.iter().flat_map(|(text, root)| text.split(root.as_str()).skip(1));
    let targets = paths.map(|path| path.split([':', ';', ' ', '(', '\n']).next().unwrap_or(path));
    let is_allowed = |target: &str| target == module || layer(target).is_some_and(|at| at < own);
    targets.filter(|target| !is_allowed(target)).map(String::from).collect()
}

fn check(root: &Path, path: &Path, faults: &mut Vec<String>) {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().for_each(|at| check(root, &at.unwrap().path(), faults));
    }
    let file = path.strip_prefix(root).unwrap().to_str().unwrap();
    let Some(name) = file.strip_suffix(".rs").filter(|name| *name != "lib") else { return };
    let modules: Vec<_> = name.trim_end_matches("/mod").split('/').collect();
    let imports = forbidden_imports(modules[0], modules.len(), &fs::read_to_string(path).unwrap());
    faults.extend(imports.iter().map(|target| format!("{file} imports crate::{target}")));
}

#[test]
fn each_module_imports_only_from_lower_layers() {
    let (root, mut faults) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), Vec::new());
    check(&root, &root, &mut faults);
    assert!(faults.is_empty(), "import from a lower layer, by the module's path: {faults:#?}");
}

#[test]
fn an_import_from_above_or_beside_or_through_the_root_is_found() {
    let found = |text| forbidden_imports("journal", 2, text);
    assert!(found("use crate::message::map::Map; use super::Leader;").is_empty());
    assert_eq!(found("use crate::keeper::Keeper;"), ["keeper"]);
    assert_eq!(found("use super::super::control::Control;"), ["control"]);
    assert_eq!(found("use crate::Keeper;"), ["Keeper"]);
}
