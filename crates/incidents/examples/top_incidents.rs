//! Times the view on 20 million alerts of 100,000 actors.

use std::time::Instant;

use seine_incidents::{Clocks, Decision, Id, Incidents, Selection, Silence};
use seine_model::{Addr, Alert, Endpoints, Hosts, SECOND};

const ALERTS: u32 = 20_000_000;
const ACTORS: u32 = 100_000;

fn main() {
    let (mut view, began) = (Incidents::default(), Instant::now());
    (0..ALERTS).for_each(|nth| view.add_alert(&alert(nth), 0));
    println!("to make and add an alert: {:?}", began.elapsed() / ALERTS);
    for silences in [0, 1_000] {
        for nth in 0..silences {
            let (id, client) = (Id(nth.into()), Some(Hosts::at(Addr::v4(nth), None)));
            let (scope, server, why, added_at) = Default::default();
            let silence = Silence { id, scope, client, server, why, added_at, lasts: SECOND };
            view.decide(Decision::Silence(silence.into()), 0);
        }
        let (top, began) = (Selection { top: Some(20), ..Selection::default() }, Instant::now());
        let total = view.list(&top, Clocks::default(), []).total;
        println!("the top 20 of {total}, with {silences} silences: {:?}", began.elapsed());
    }
}

fn alert(nth: u32) -> Alert {
    let client = Addr::v4((nth % ACTORS).wrapping_mul(2_654_435_761));
    Alert {
        time: u64::from(nth) * SECOND / 200,
        endpoints: Endpoints { client, server: Addr::v4(nth), ..Endpoints::default() },
        rule: ["address_scan", "slow_scan", "port_scan"][nth as usize % 3].into(),
        subject: format!("{client} 22"),
        window_start_s: 0,
        signature_id: 1,
        revision: 1,
        signature: String::new(),
        category: String::new(),
        severity: 2,
        technique: String::new(),
        evidence: Vec::new(),
        cause: None,
    }
}
