//! Every keeper of the alert log holds all incidents, whatever its memory limit.

use std::net::{IpAddr, Ipv4Addr};

use seine_incidents::{Actor, Attempts, Incidents};
use seine_model::{Alert, Endpoints, Label, SECOND};

fn peak_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split("VmHWM:").nth(1).and_then(|rest| rest.split_whitespace().next());
    kib.unwrap().parse::<u64>().unwrap() << 10
}

#[test]
fn the_most_incidents_fit_in_what_is_set_aside_for_them() {
    let (mut view, before, alerts) = (Incidents::default(), peak_bytes(), 520_000);
    for nth in 0..alerts {
        let client = IpAddr::from(Ipv4Addr::from((10 << 24) + nth as u32));
        let (time, rule) = ((1_800_000_000 + nth) * SECOND, "listed_contact".to_owned());
        let [client, server] = [client.into(); 2];
        let mut alert = Alert {
            time,
            endpoints: Endpoints { client, server, ..Endpoints::default() },
            rule: rule.clone(),
            subject: client.to_string(),
            window_start_s: time / SECOND,
            signature_id: 1,
            revision: 1,
            signature: String::new(),
            category: String::new(),
            severity: 2,
            technique: String::new(),
            evidence: vec![("spoofable".into(), vec!["false".into()])],
            cause: None,
        };
        alert.add_label(Label::Direction, ["outbound"]);
        view.add_alert(&alert, time + SECOND);
        let actor = Actor::of(&alert).id(0);
        view.add_attempts(&Attempts { actor, rule, since: time, count: 9, latest: time + SECOND });
    }
    let taken = peak_bytes() - before;
    assert!(taken < Incidents::most_memory_bytes(alerts).min(100 << 20), "{} MiB", taken >> 20);
}
