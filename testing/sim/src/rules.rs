//! Rule sets that raise many alerts on a few thousand packets.

use fastrand::Rng;
use seine_rules::{Networks, RuleSet, random_rule};

/// Each built-in file, with those of its rules that get low thresholds and short windows.
const LOWERED: [(&str, &[&str]); 4] = [
    ("scans", &["address_scan", "port_scan", "slow_scan", "scan_outbreak", "udp_sweep"]),
    ("logins", &["flow_guessing", "password_guessing", "account_guessing", "guess_succeeded"]),
    ("dns", &["nxdomain_burst"]),
    ("probes", &["stealth_scan"]),
];

/// Between them they hold state that depends on order, keys from branches, and a central table.
const EXAMPLES: [&str; 4] = [
    include_str!("../../../examples/rules/computed_keys.seine"),
    include_str!("../../../examples/rules/intrusion_steps.seine"),
    include_str!("../../../examples/rules/random_walk.seine"),
    include_str!("../../../examples/rules/two_keys.seine"),
];
const EXAMPLE_THRESHOLDS: [(&str, u8); 4] =
    [("computed_keys", 4), ("intrusion_steps", 1), ("random_walk", 2), ("login_chain", 1)];

/// Alerts once more if a flow ever changes its identity, which few random rules would show.
const COUNT_FLOWS: &str = "rule count_flows {
    table flows[addr]: set<flow> within 1h
    on attempt_answered, login_failed, login_succeeded, tls_hello {
        flows[client].add(flow)
        alert client, flows[client].count
    }
}";

/// What a random rule handles.
const RANDOM_EVENTS: [&[&str]; 4] = [
    &["login_failed", "login_succeeded", "attempt_answered"],
    &["login_failed", "dns_query", "tls_hello"],
    &["login_failed", "contact_made", "contact_missed", "attempt_failed", "probe_unanswered"],
    &["packet", "flow_started"],
];

/// Some of the files, since every replica compiles them at every start.
pub fn draw(rng: &mut Rng) -> RuleSet {
    let mut rules = RuleSet::default();
    let surely = rng.usize(..2);
    for (place, (file, lowered)) in LOWERED.into_iter().enumerate() {
        if place == surely || rng.u8(..4) == 0 {
            let builtin = RuleSet::builtin().files.into_iter();
            rules.files.extend(builtin.filter(|(name, _)| name.contains(file)));
            for rule in lowered {
                rules.settings.push((format!("{rule}.threshold"), rng.u8(2..6).to_string()));
                rules.settings.push((format!("{rule}.window"), format!("{}s", 1 << rng.u8(..4))));
            }
        }
    }
    for (text, (rule, threshold)) in EXAMPLES.into_iter().zip(EXAMPLE_THRESHOLDS) {
        if rng.bool() {
            rules.files.push((format!("{rule}.seine"), text.into()));
            rules.settings.push((format!("{rule}.threshold"), threshold.to_string()));
        }
    }
    if rng.u8(..4) > 0 {
        rules.files.push(("flows.seine".into(), COUNT_FLOWS.into()));
    }
    rules.files.extend(random(&mut rng.fork()));
    if rules.files.len().is_multiple_of(3) {
        rules.settings.extend(Networks::port_block("0.0.0.0/1=32768@0"));
    }
    rules
}

/// Each with a threshold that a short trace reaches.
#[cfg(test)]
pub const OF_OUR_HOSTS: [(&str, u32); 5] = [
    ("spam_bot", 10),
    ("amplifier", 20),
    ("flood_source", 1_000),
    ("mirai_scan", 5),
    ("beacon", 3),
];

#[cfg(test)]
pub fn of_our_hosts() -> RuleSet {
    let mut rules = RuleSet::builtin();
    rules.files.retain(|(name, _)| name.contains("ours"));
    let thresholds = OF_OUR_HOSTS.map(|(rule, it)| (format!("{rule}.threshold"), it.to_string()));
    rules.settings.extend(thresholds);
    rules.settings.extend(Networks::network(seine_trace::OUR_NETWORK));
    rules.settings.extend(Networks::port_block(seine_trace::OUR_PORT_BLOCKS));
    rules
}

/// Up to three rules that nobody would think of writing.
fn random(rng: &mut Rng) -> Option<(String, String)> {
    let rule = |index, rng: &mut Rng| {
        random_rule(index, rng.u64(..), RANDOM_EVENTS[rng.usize(..RANDOM_EVENTS.len())])
    };
    let text: String = (0..rng.usize(..4)).map(|index| rule(index, rng)).collect();
    (!text.is_empty()).then(|| ("random.seine".into(), text))
}

/// Other rules altogether, or the same with one setting changed, so that most tables stay.
pub fn change(rules: &RuleSet, rng: &mut Rng) -> RuleSet {
    if rng.bool() {
        return RuleSet { history: rules.history, ..draw(rng) };
    }
    let mut changed = rules.clone();
    let of_rules = rules.settings.iter().take_while(|(key, _)| !Networks::is_setting(key)).count();
    let (name, value) = &mut changed.settings[rng.usize(..of_rules)];
    *value = format!("{}{}", rng.u8(2..9), if name.ends_with("window") { "s" } else { "" });
    changed
}
