//! Every kind of problem is documented, and has a shipped alerting rule that fires for it alone.

use std::process::Command;

use seine_cluster::status::ProblemKind;
use serde_json::{Value, json};

use crate::offline::{Dir, Run};

const RULES: &str = include_str!("../../../../../deploy/prometheus/seine-rules.yml");

#[test]
fn the_manual_says_what_to_do_about_each_kind() {
    let manual = include_str!("../../../../../docs/monitoring.md");
    for name in ProblemKind::ALL.iter().map(|kind| kind.name()) {
        let row = manual.lines().find(|line| line.starts_with(&format!("| `{name}` |")));
        let row = row.unwrap_or_else(|| panic!("docs/monitoring.md lacks {name}"));
        let alert = row.rsplit('`').nth(1).unwrap();
        assert!(RULES.contains(&format!("alert: {alert}\n")), "{name} names no shipped alert");
    }
}

#[test]
fn the_dashboard_asks_only_for_metrics_that_there_are() {
    let dashboard = include_str!("../../../../../deploy/grafana/seine.json");
    let manual = include_str!("../../../../../docs/metrics.md");
    assert!(serde_json::from_str::<Value>(dashboard).unwrap()["panels"].is_array());
    let words = dashboard.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("seine_")));
    assert!(names.contains(&"seine_rule_alerts_total"));
    names.iter().for_each(|name| assert!(manual.contains(&format!("`{name}`")), "{name}"));
}

/// Two keepers report the problem from the second minute to the twelfth.
fn case(present: &str) -> Value {
    let series = |keeper: &str, kind: &str, subject: &str, values: &str| {
        let labels =
            format!("job='seine', instance='{keeper}', kind='{kind}', subject='{subject}'");
        json!({"series": format!("seine_cluster_problem{{{labels}}}"), "values": values})
    };
    let absent = ProblemKind::ALL.iter().map(|kind| series("k1", kind.name(), "", "0x90"));
    let reports = ["k1", "k2"].map(|keeper| series(keeper, present, "it", "_x12 1x60 stale"));
    let firing = |at: &str, samples: Value| {
        let expr = "count by (kind) (ALERTS{alertstate='firing'})";
        json!({"expr": expr, "eval_time": at, "exp_samples": samples})
    };
    let one = json!([{"labels": format!("{{kind='{present}'}}"), "value": 1}]);
    json!({
        "name": present,
        "interval": "10s",
        "input_series": Vec::from_iter(absent.chain(reports)),
        "promql_expr_test": [firing("1m", json!([])), firing("11m", one), firing("14m", json!([]))],
    })
}

#[test]
#[ignore = "needs promtool"]
fn each_kind_fires_one_shipped_alert() {
    let tests = Vec::from_iter(ProblemKind::ALL.iter().map(|kind| case(kind.name())));
    let suite = json!({"rule_files": ["rules.yml"], "evaluation_interval": "10s", "tests": tests});
    let dir = Dir::new().with("rules.yml", RULES).with("tests.yml", suite.to_string());
    let mut promtool = Command::new("promtool");
    let run = Run::of(promtool.args(["test", "rules", "tests.yml"]).current_dir(dir.path()));
    assert_eq!(run.code, 0, "{}{}", run.stdout, run.stderr);
}
