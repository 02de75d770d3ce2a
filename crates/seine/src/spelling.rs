//! Help with a name that is not known.

/// Suggests the nearest of `known`, or lists them if none is near.
pub fn suggest(name: &str, known: impl IntoIterator<Item = String>) -> String {
    let known: Vec<_> =
        known.into_iter().collect::<std::collections::BTreeSet<_>>().into_iter().collect();
    match known.iter().map(|known| (strsim::osa_distance(name, known), known)).min() {
        Some((distance, nearest)) if distance <= name.len().div_ceil(3) => {
            format!("did you mean `{nearest}`?")
        }
        _ => format!("expected one of `{}`", known.join("`, `")),
    }
}
