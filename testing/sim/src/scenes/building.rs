//! Nodes take long to build new rules.

use std::cell::RefCell;

use seine_cluster::Request;
use seine_rules::RuleSet;

use super::wires::scanners;
use super::{EAST, stage};

type Build = Box<dyn FnOnce() + Send>;

thread_local! {
    /// While there is a list, the builds of this thread's cluster wait in it.
    static UNFINISHED: RefCell<Option<Vec<Build>>> = const { RefCell::new(None) };
}

fn with_patterns() -> RuleSet {
    let rule =
        |n| format!("rule p{n} {{ on stream r\"w{n}\" from client port 80 {{ alert client }} }}\n");
    let mut rules = RuleSet::builtin();
    rules.files.push(("site".into(), (0..4).map(rule).collect()));
    rules
}

#[test]
fn rules_that_are_not_built_in_time_are_refused_and_pass_once_they_are() {
    seine_cluster::build_rules_with(|build| match UNFINISHED.take() {
        Some(waiting) => UNFINISHED.set(Some(waiting.into_iter().chain([build]).collect())),
        None => build(),
    });
    stage(3, 2, [scanners(1, 0.25, 0.0..20.0)]).play(|scene| {
        scene.writer(EAST);
        UNFINISHED.set(Some(Vec::new()));
        scene.request(Request::SetRules(with_patterns()));
        scene.never(12.0, |status| status.rules.version > 1 || status.rules.waiting.is_some());
        let story = scene.run.site.record.lock().story.clone();
        assert!(story.iter().any(|(_, news)| news.contains("has not built the new ones")));
        UNFINISHED.take().into_iter().flatten().for_each(|build| build());
        scene.request(Request::SetRules(with_patterns()));
        scene.until(4.0, |status| status.rules.version == 2);
        scene.assert_is_whole_and_on_time();
    });
}
