//! Which flows an alert is about. A word of its subject may be a name that an attacker has chosen, so it counts
//! as an address or a domain only where the alert's own flow bears that out.

use seine_inquiry::Filter;
use seine_model::{Addr, Alert, Hosts, PortBlock, proto};

use super::read_name;

/// MITRE's techniques of guessed and stolen credentials, whose subjects may be users.
const ON_ACCOUNTS: [&str; 2] = ["T1110", "T1078"];
const SCANS: [&str; 3] = ["T1018", "T1046", "T1595"];
/// Those on which records get names.
const NAMING_PORTS: [u16; 4] = [53, 80, 443, 8080];

fn is_one_of(techniques: &[&str], alert: &Alert) -> bool {
    techniques.iter().any(|it| alert.technique.starts_with(it))
}

fn names_port(alert: &Alert, port: u16) -> bool {
    alert.subject.split(' ').any(|word| word.parse() == Ok(port))
}

fn named_servers(alert: &Alert) -> impl Iterator<Item = Hosts> {
    alert.subject.split(' ').filter_map(Hosts::read).filter(|it| it.holds(alert.endpoints.server))
}

fn domain(word: &str) -> Option<String> {
    read_name(word).ok().filter(|name| name.contains('.') && Hosts::read(name).is_none())
}

/// The flows of whatever many have attacked. `None` if that is no host or domain.
pub(super) fn of_target(alert: &Alert) -> Option<Filter> {
    let port = alert.endpoints.server_port;
    let named_port = Some(port).filter(|&port| names_port(alert, port));
    let is_on_accounts = is_one_of(&ON_ACCOUNTS, alert);
    let is_one_server = |it: &Hosts| *it == Hosts::at(alert.endpoints.server, None);
    match named_servers(alert).next() {
        Some(host) if !is_on_accounts || is_one_server(&host) && named_port.is_some() => {
            Some(Filter { host: Some(host), port: named_port, ..Filter::default() })
        }
        None if !is_on_accounts && NAMING_PORTS.contains(&port) => {
            Some(Filter { name: Some(domain(&alert.subject)?), ..Filter::default() })
        }
        _ => None,
    }
}

/// The flows in which this host did or suffered what the alert says.
pub(super) fn of_host(host: Hosts, alert: &Alert) -> Vec<Filter> {
    let ends = alert.endpoints;
    let has_ports = matches!(ends.proto, proto::TCP | proto::UDP | proto::SCTP);
    let at =
        |hosts: Hosts, port| Hosts { ports: has_ports.then(|| PortBlock::only(port)), ..hosts };
    let between = |host, peer| Filter {
        host: Some(host),
        peer,
        proto: Some(ends.proto),
        ..Filter::default()
    };
    let service = at(Hosts::at(ends.server, None), ends.server_port);
    if !host.holds(ends.client) {
        return vec![between(service, Some(Hosts::at(ends.client, alert.client_ports())))];
    }
    let of_host = Filter { host: Some(host), ..Filter::default() };
    let names_service = names_port(alert, ends.server_port);
    let own = between(host, Some(service));
    if let Some(servers) =
        named_servers(alert).find(|it| it.first != host.first || it.last != host.last)
    {
        let any_port = Filter { peer: Some(servers), ..of_host };
        vec![if names_service {
            between(host, Some(at(servers, ends.server_port)))
        } else {
            any_port
        }]
    } else if let Some(name) = alert.subject.split(' ').find_map(domain) {
        let own = between(at(Hosts::at(ends.client, None), ends.client_port), Some(service));
        vec![own, Filter { name: Some(name), ..of_host }]
    } else if !names_service && names_port(alert, ends.client_port) {
        vec![between(at(host, ends.client_port), None)]
    } else if names_service || alert.subject.split(' ').filter_map(Hosts::read).count() == 1 {
        let (first, last) = if ends.server.is_v4() {
            (Addr::v4(0), Addr::v4(u32::MAX))
        } else {
            (Addr(0), Addr(u128::MAX))
        };
        let anywhere =
            between(host, Some(at(Hosts { first, last, ports: None }, ends.server_port)));
        match (is_one_of(&SCANS, alert), names_service) {
            (true, false) => vec![anywhere, Filter { in_vain: true, ..of_host }],
            // The web's ports have all that a subscriber does besides.
            (false, false) if matches!(ends.server_port, 80 | 443) => vec![own],
            _ => vec![anywhere],
        }
    } else {
        vec![own]
    }
}

#[cfg(test)]
mod tests {
    use seine_history::{Outcome, Record};
    use seine_model::Endpoints;

    use super::*;

    fn ends(text: &str) -> Endpoints {
        let [client, server] =
            [0, 1].map(|nth| Hosts::read(text.split(' ').nth(nth).unwrap()).unwrap());
        let [client_port, server_port] = [client, server].map(|it| it.ports.unwrap().first);
        Endpoints {
            client: client.first,
            server: server.first,
            client_port,
            server_port,
            proto: proto::TCP,
            zone: 0,
        }
    }

    fn alert(subject: &str, technique: &str, flow: &str) -> Alert {
        Alert {
            time: 0,
            endpoints: ends(flow),
            rule: "rule".into(),
            subject: subject.into(),
            window_start_s: 0,
            signature_id: 1,
            revision: 1,
            signature: String::new(),
            category: String::new(),
            severity: 1,
            technique: technique.into(),
            evidence: Vec::new(),
            cause: None,
        }
    }

    #[test]
    fn a_users_name_is_no_host_and_no_domain() {
        let flow = "203.0.113.7:4000 10.0.0.1:80";
        for user in ["root", "john.doe", "10.9.9.9", "10.0.0.1", "0.0.0.0/0", "0.0.0.0/0 80"] {
            assert_eq!(of_target(&alert(user, "T1110.001", flow)), None, "{user}");
        }
        assert_eq!(of_target(&alert("10.9.9.9", "", flow)), None);
        assert_eq!(of_target(&alert("10.0.0.1 80", "T1110", flow)).unwrap().port, Some(80));
        assert_eq!(
            of_target(&alert("example.org", "", flow)).unwrap().name.unwrap(),
            "example.org"
        );
    }

    #[test]
    fn a_hosts_other_flows_are_not_its_incidents() {
        let flows = [
            ("10.0.0.5:4000 192.0.2.1:22", ""),
            ("10.0.0.5:4001 192.0.2.2:22", ""),
            ("10.0.0.5:4002 192.0.2.1:443", ""),
            ("10.0.0.5:4003 192.0.2.9:443", "www.evil.example"),
            ("10.0.0.6:4004 10.0.0.5:22", ""),
        ];
        let found = |subject, nth: usize| {
            let among =
                of_host(Hosts::read("10.0.0.5").unwrap(), &alert(subject, "", flows[nth].0));
            let filter = Filter { among, ..Filter::default() };
            let record = |(flow, name)| Record {
                ends: ends(flow),
                name,
                outcome: Outcome::Answered,
                ..Record::default()
            };
            Vec::from_iter((0..flows.len()).filter(|&nth| filter.passes(&record(flows[nth]))))
        };
        assert_eq!(found("10.0.0.5 22", 0), [0, 1]);
        assert_eq!(found("10.0.0.5", 0), [0, 1]);
        assert_eq!(found("10.0.0.5", 2), [2]);
        assert_eq!(found("10.0.0.5 192.0.2.1", 0), [0, 2]);
        assert_eq!(found("10.0.0.5 192.0.2.1 22", 0), [0]);
        assert_eq!(found("10.0.0.5 evil.example", 3), [3]);
    }
}
