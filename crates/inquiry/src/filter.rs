//! Which records are asked for.

use seine_history::{Outcome, Record};
use seine_model::{Addr, Hosts, Time};
use serde::{Deserialize, Serialize};

/// A record must pass every part that is given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    /// At either end.
    pub host: Option<Hosts>,
    /// At the other end.
    pub peer: Option<Hosts>,
    /// The server's.
    pub port: Option<u16>,
    /// In lower case. It also finds the names under it.
    pub name: Option<String>,
    pub community_id: Option<String>,
    pub zone: Option<u32>,
    pub answered: bool,
    /// It has a packet at or after this time, and one before `until`.
    pub since: Option<Time>,
    pub until: Option<Time>,
    pub proto: Option<u8>,
    /// `host` began it, and got no answer.
    pub in_vain: bool,
    /// It passes one of these too, if there are any.
    pub among: Vec<Filter>,
}

impl Filter {
    pub fn passes(&self, record: &Record) -> bool {
        let ends = &record.ends;
        let [client, server] = [(ends.client, ends.client_port), (ends.server, ends.server_port)];
        let is_at = |hosts: Option<Hosts>, (addr, port): (Addr, u16)| {
            hosts.is_none_or(|hosts| {
                hosts.holds(addr)
                    && hosts.ports.is_none_or(|it| (it.first..=it.last).contains(&port))
            })
        };
        [[client, server], [server, client]]
            .into_iter()
            .any(|[host, peer]| is_at(self.host, host) && is_at(self.peer, peer))
            && self.port.is_none_or(|port| port == ends.server_port)
            && self.zone.is_none_or(|zone| zone == ends.zone)
            && (!self.answered || is_answered(record))
            && self.meets(record.start, record.end)
            && self.finds_name(record.name.as_bytes())
            && (self.community_id.is_none() || self.community_id == record.community_id())
            && self.proto.is_none_or(|proto| proto == ends.proto)
            && (!self.in_vain || !is_answered(record) && is_at(self.host, client))
            && (self.among.is_empty() || self.among.iter().any(|it| it.passes(record)))
    }

    /// Whether its span meets the one from `first` through `last`. Stored times are cut to microseconds.
    pub fn meets(&self, first: Time, last: Time) -> bool {
        self.since.is_none_or(|since| since / 1000 <= last / 1000)
            && self.until.is_none_or(|until| first / 1000 < until.div_ceil(1000))
    }

    pub fn finds_name(&self, name: &[u8]) -> bool {
        self.name.as_ref().is_none_or(|wanted| {
            matches!(name.strip_suffix(wanted.as_bytes()), Some([] | [.., b'.']))
        })
    }
}

/// Also if the answer took a path that no tap sees.
pub fn is_answered(record: &Record) -> bool {
    matches!(record.outcome, Outcome::Answered | Outcome::OneWay)
}

#[test]
fn a_host_is_at_either_end_and_its_peer_at_the_other() {
    let [client, server] = ["10.0.0.1", "192.0.2.7"].map(|it| Hosts::read(it).unwrap().first);
    let ends = seine_model::Endpoints {
        client,
        server,
        client_port: 4100,
        server_port: 443,
        ..Default::default()
    };
    let record = Record { ends, name: "www.example.org", ..Record::default() };
    for (host, peer, passes) in [
        ("10.0.0.1", "", true),
        ("192.0.2.0/24", "10.0.0.1", true),
        ("", "10.0.0.1:4096-4607", true),
        ("10.0.0.1:443", "", false),
        ("10.0.0.1", "10.0.0.0/8", false),
        ("::/0", "", false),
    ] {
        let filter =
            Filter { host: Hosts::read(host), peer: Hosts::read(peer), ..Filter::default() };
        assert_eq!(filter.passes(&record), passes, "{host} {peer}");
    }
    let finds =
        |name: &str| Filter { name: Some(name.into()), ..Filter::default() }.passes(&record);
    let names = ["www.example.org", "example.org", "ample.org", "example"];
    assert_eq!(names.map(finds), [true, true, false, false]);
}
