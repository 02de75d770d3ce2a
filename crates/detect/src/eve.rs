//! Alerts as lines of Suricata's EVE format.

use std::borrow::Cow;
use std::net::IpAddr;

use seine_history::{community_id, eve_timestamp, protocol_name};
use seine_model::{Alert, Label, Time, proto};
use serde::{Serialize, Serializer};

/// The names in `metadata` that a rule's evidence cannot take.
const RESERVED: [&str; 9] = [
    "rule",
    "subject",
    "window",
    "mitre_technique_id",
    "zone",
    "log_offset",
    "saved_at",
    "provisional",
    "withdrawn",
];

#[derive(Serialize)]
struct Record<'a> {
    timestamp: String,
    event_type: &'static str,
    src_ip: IpAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    src_port: Option<u16>,
    dest_ip: IpAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    dest_port: Option<u16>,
    proto: Cow<'static, str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    community_id: Option<String>,
    alert: Details<'a>,
}

#[derive(Serialize)]
struct Details<'a> {
    action: &'static str,
    gid: u32,
    signature_id: u32,
    rev: u32,
    signature: &'a str,
    category: &'a str,
    severity: u8,
    metadata: Metadata<'a>,
}

type Field<'a> = (Cow<'a, str>, Vec<String>);

/// Serialises as an object that keeps this order.
struct Metadata<'a>(Vec<Field<'a>>);

impl Serialize for Metadata<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, values)| (name, values)))
    }
}

/// One line of JSON, without its end. `saved` is the alert's offset in the cluster's log and the
/// wall-clock time at which it was saved.
pub fn eve_json(alert: &Alert, saved: Option<(u64, Time)>) -> String {
    let place = saved.map(|(offset, at)| {
        [one("log_offset", offset.to_string()), one("saved_at", eve_timestamp(at))]
    });
    line(alert, place.into_iter().flatten())
}

/// The same for an alert that was raised while these taps were missing.
pub fn provisional_eve_json(
    alert: &Alert,
    missing: &[String],
    withdrawn_at: Option<Time>,
) -> String {
    let withdrawn = withdrawn_at.map(|at| one("withdrawn", eve_timestamp(at)));
    line(alert, [("provisional".into(), missing.to_vec())].into_iter().chain(withdrawn))
}

fn one(name: &'static str, value: String) -> Field<'static> {
    (name.into(), vec![value])
}

fn line(alert: &Alert, of_cluster: impl Iterator<Item = Field<'static>>) -> String {
    let flow = &alert.endpoints;
    let has_ports = matches!(flow.proto, proto::TCP | proto::UDP | proto::SCTP);
    let record = Record {
        timestamp: eve_timestamp(alert.time),
        event_type: "alert",
        src_ip: flow.client.into(),
        src_port: has_ports.then_some(flow.client_port),
        dest_ip: flow.server.into(),
        dest_port: has_ports.then_some(flow.server_port),
        proto: protocol_name(flow.proto),
        community_id: community_id(flow),
        alert: Details {
            action: "allowed",
            gid: 1,
            signature_id: alert.signature_id,
            rev: alert.revision,
            signature: &alert.signature,
            category: &alert.category,
            severity: alert.severity,
            metadata: metadata(alert, of_cluster),
        },
    };
    serde_json::to_string(&record).expect("strings and integers always serialise")
}

fn metadata(alert: &Alert, of_cluster: impl Iterator<Item = Field<'static>>) -> Metadata<'_> {
    let mut fields = vec![
        one("rule", alert.rule.clone()),
        one("subject", alert.subject.clone()),
        one("window", alert.window_start_s.to_string()),
    ];
    if !alert.technique.is_empty() {
        fields.push(one("mitre_technique_id", alert.technique.clone()));
    }
    if alert.endpoints.zone != 0 {
        fields.push(one("zone", alert.endpoints.zone.to_string()));
    }
    // The schema allows no empty list under the names that it knows.
    let shown = alert.evidence.iter().filter(|(name, _)| !Label::is_hidden(name));
    for (name, values) in shown.clone().filter(|(_, values)| !values.is_empty()) {
        let is_label = |(other, _): &(String, _)| other.strip_prefix(Label::MARK) == Some(name);
        let name = match RESERVED.contains(&name.as_str()) || shown.clone().any(is_label) {
            true => format!("evidence_{name}").into(),
            false => name.trim_start_matches(Label::MARK).into(),
        };
        fields.push((name, values.clone()));
    }
    of_cluster.for_each(|field| fields.push(field));
    Metadata(fields)
}

#[cfg(test)]
mod tests {
    use seine_model::{Addr, Endpoints, SECOND};

    use super::*;

    #[test]
    fn a_record_has_the_documented_shape() {
        let alert = Alert {
            time: 1_799_064_031_250_114_999,
            endpoints: Endpoints {
                client: Addr::v4(0x80e8_6e78),
                server: Addr::v4(0x4223_facc),
                client_port: 34855,
                server_port: 80,
                proto: proto::TCP,
                zone: 0,
            },
            rule: "account_guessing".into(),
            subject: r#"a"\x5c"#.into(),
            window_start_s: 1_799_064_000,
            signature_id: 7,
            revision: 1,
            signature: "Guessing".into(),
            category: "Logins".into(),
            severity: 2,
            technique: "T1110".into(),
            evidence: vec![("rule".into(), vec!["x".into()]), ("tag".into(), Vec::new())],
            cause: None,
        };
        let expected = concat!(
            r#"{"timestamp":"2027-01-04T12:00:31.250114+0000","event_type":"alert","#,
            r#""src_ip":"128.232.110.120","src_port":34855,"dest_ip":"66.35.250.204","#,
            r#""dest_port":80,"proto":"TCP","community_id":"1:LQU9qZlK+B5F3KDmev6m5PMibrg=","#,
            r#""alert":{"action":"allowed","gid":1,"signature_id":7,"rev":1,"#,
            r#""signature":"Guessing","category":"Logins","severity":2,"#,
            r#""metadata":{"rule":["account_guessing"],"subject":["a\"\\x5c"],"#,
            r#""window":["1799064000"],"mitre_technique_id":["T1110"],"evidence_rule":["x"],"#,
            r#""log_offset":["5"],"saved_at":["1970-01-01T00:00:01.000000+0000"]}}}"#,
        );
        assert_eq!(eve_json(&alert, Some((5, SECOND))), expected);
    }
}
