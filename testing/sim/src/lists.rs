//! Lists that are replaced while the traffic and the faults go on.

use std::net::Ipv4Addr;

use fastrand::Rng;
use seine_lists::{Feed, ListVersion};
use seine_rules::RuleSet;

/// Its alerts show which version of each list the store was told of.
const ON_ALERT: &str = "rule listed_twice {
    on alert listed_contact { alert subject, client in @threats, server in @friends }
}";

/// Gives the rules new lists, and what reads them.
pub fn replace(rules: &mut RuleSet, rng: &mut Rng) {
    if rules.lists.is_empty() {
        rules
            .files
            .extend(RuleSet::builtin().files.into_iter().filter(|it| it.0.contains("lists")));
        rules.files.push(("twice.seine".into(), ON_ALERT.into()));
        rules.files.push(("friends.seine".into(), "set all.ignore_clients = @friends".into()));
    }
    rules.lists.insert("threats".into(), draw(100, rng));
    match rng.u8(..3) {
        0 => _ = rules.lists.insert("friends".into(), draw(30, rng)),
        1 => _ = rules.lists.remove("friends"),
        _ => {}
    }
}

/// It has so many of the 256 first bytes of IPv4, and may take several pieces.
fn draw(prefixes: usize, rng: &mut Rng) -> ListVersion {
    let mut lines = Vec::from_iter((0..prefixes).map(|_| format!("{}.0.0.0/8", rng.u8(..))));
    lines.extend((0..rng.usize(..2_000)).map(|_| Ipv4Addr::from(rng.u32(..)).to_string()));
    lines.extend(
        [".com", ".net", ".example", "2000::/3"]
            .map(String::from)
            .into_iter()
            .filter(|_| rng.bool()),
    );
    Feed::read(lines.join("\n").as_bytes(), None).expect("each line is an entry").list.into()
}

#[test]
fn lists_change_at_one_packet_time_through_all_faults() {
    let mut contacts = 0;
    for seed in 0..24 {
        let mut run =
            crate::run::Run::with_lists(crate::scenario::Scenario::draw, Rng::with_seed(seed));
        let played = run.play();
        let record = run.site.record.lock();
        let verdict = played.and_then(|()| crate::check::check(&run.site.scenario, &record));
        assert!(verdict.is_ok(), "seed {seed}: {verdict:?}");
        let lists = record.rules.iter().flatten().map(|from| &from.rules.lists);
        if lists.clone().zip(lists.skip(1)).any(|(old, new)| old != new) {
            contacts +=
                record.alerts.values().filter(|it| it.0.alert.rule == "listed_twice").count();
        }
    }
    assert!(contacts > 200, "only {contacts} contacts were named");
}

#[test]
fn names_in_quic_http_and_dns_are_the_references_through_all_faults() {
    let mut counts = [("began QUIC with", 0), ("sent an HTTP request for", 0), (" and got ", 0)];
    for seed in 0..16 {
        let draw = crate::scenario::Scenario::draw_with_names;
        let mut run = crate::run::Run::with_lists(draw, Rng::with_seed(seed));
        let played = run.play();
        let record = run.site.record.lock();
        let verdict = played.and_then(|()| crate::check::check(&run.site.scenario, &record));
        assert!(verdict.is_ok(), "seed {seed}: {verdict:?}");
        for (words, count) in &mut counts {
            *count += record
                .alerts
                .values()
                .filter(|it| format!("{:?}", it.0.alert.evidence).contains(*words))
                .count();
        }
    }
    assert!(counts.iter().all(|(_, count)| *count >= 5), "{counts:?}");
}
