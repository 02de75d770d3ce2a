use seine_sim::simulate;

#[test]
fn a_seed_replays_its_run_exactly() {
    let mut fingerprints = std::collections::BTreeSet::new();
    for seed in 0..30 {
        let (first, again) = (simulate(seed), simulate(seed));
        assert_eq!((first.fingerprint, first.turns), (again.fingerprint, again.turns), "{first}");
        assert_eq!(first.to_string(), again.to_string());
        fingerprints.insert(first.fingerprint);
    }
    assert_eq!(fingerprints.len(), 30);
}
