//! The rules for the operator's own hosts keep every promise through faults.

use std::collections::BTreeSet;

use fastrand::Rng;
use rayon::prelude::*;

use crate::run::Run;
use crate::scenario::Scenario;
use crate::site::Site;

const SEEDS: u64 = 24;

#[test]
fn infected_hosts_are_named_as_the_reference_names_them() {
    let named = (0..SEEDS).into_par_iter().flat_map_iter(|seed| {
        let mut rng = Rng::with_seed(seed);
        let run = Run::new(Site::new(Scenario::draw_infected(&mut rng), rng));
        let record = run.site.record.clone();
        let outcome = crate::judge(seed, run);
        assert!(outcome.violation.is_none(), "{outcome}");
        Vec::from_iter(record.lock().alerts.values().map(|(saved, _)| saved.alert.rule.clone()))
    });
    let named: BTreeSet<_> = named.collect();
    for (rule, _) in crate::rules::OF_OUR_HOSTS {
        assert!(named.contains(rule), "{rule} is not among {named:?}");
    }
}
