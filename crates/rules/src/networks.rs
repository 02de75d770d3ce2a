//! The operator's own addresses. They are among a rule set's settings, so they change at one packet
//! time and are in its receipts.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use ipnet::IpNet;
use seine_lists::Nat64;
use seine_model::{Addr, Alert, Hosts, Label, PortBlock, Way};

use crate::RuleSet;
use crate::lookup::Lookup;
use crate::subscriber::{Allotment, join, word_of};
use crate::wire::Texts;

/// How the keys of these settings begin. No rule's name has a colon.
const NETWORK: &str = "network:";
const PORT_BLOCK: &str = "port-block:";
/// The network of NAT addresses that are in no named one.
const NAT: &str = "nat";
/// The network of the devices that send copies of traffic in a tunnel.
const MIRRORS: &str = "mirrors";
/// The network of the hosts whose tunnels with each other prove the addresses inside.
const TUNNELS: &str = "tunnels";
/// The network under which a translator shows IPv4 hosts. They are outside.
pub(crate) const NAT64: &str = "nat64";

#[derive(Clone, Debug, Default)]
pub struct Networks {
    /// Gives an address's network. `None` if the operator has named none.
    pub(crate) names: Option<Arc<Lookup>>,
    /// Whether an address is one of the operator's hosts. `None` if no network has any.
    pub(crate) hosts: Option<Arc<Lookup>>,
    /// Gives an address's [`Allotment`].
    pub(crate) allotments: Option<Arc<Lookup>>,
    pub mirrors: Vec<RangeInclusive<Addr>>,
    pub tunnel_ends: Vec<RangeInclusive<Addr>>,
    pub(crate) nat64: Nat64,
}

/// Gathers settings.
#[derive(Default)]
pub(crate) struct Builder {
    named: BTreeMap<IpNet, String>,
    nat: BTreeMap<IpNet, Allotment>,
}

impl Networks {
    /// The setting for `--network NAME=PREFIX[,PREFIX…]`.
    pub fn network(flag: &str) -> Result<(String, String), String> {
        let advice = "give NAME=PREFIX[,PREFIX…], such as subscribers=100.64.0.0/10";
        let (key, value) = setting(NETWORK, flag, advice)?;
        // Stored rules may have given this name to any network, so only a new flag is refused.
        if key.strip_prefix(NETWORK) == Some(NAT64)
            && let Some(odd) = prefixes(&value)?.iter().find(|it| Nat64::as_prefix(**it).is_none())
        {
            let lengths = Nat64::PREFIX_LENGTHS;
            return Err(format!("{NAT64} takes IPv6 prefixes of {lengths:?} bits, not {odd}"));
        }
        Ok((key, value))
    }

    /// The setting for `--port-block PREFIX=SIZE[@FIRST]`.
    pub fn port_block(flag: &str) -> Result<(String, String), String> {
        setting(PORT_BLOCK, flag, "give PREFIX=SIZE[@FIRST], such as 192.0.2.0/24=512")
    }

    pub fn is_setting(key: &str) -> bool {
        key.starts_with(NETWORK) || key.starts_with(PORT_BLOCK)
    }

    pub fn are_given(rules: &RuleSet) -> bool {
        rules.settings.iter().any(|(key, _)| Self::is_setting(key))
    }

    /// Those of rules that compile.
    pub fn of(rules: &RuleSet) -> Self {
        let mut networks = Builder::default();
        rules.settings.iter().for_each(|(key, value)| _ = networks.add(key, value));
        networks.finish()
    }

    pub fn name_of(&self, addr: Addr) -> Option<&str> {
        self.names.as_ref()?.name(addr.0)
    }

    pub fn has_port_blocks(&self) -> bool {
        self.allotments.is_some()
    }

    /// What rules get as `client`.
    pub fn subscriber(&self, addr: Addr, port: u16) -> Addr {
        Addr(join(addr.0, self.block_of(addr, port).map_or(0, word_of)))
    }

    pub fn block_of(&self, addr: Addr, port: u16) -> Option<PortBlock> {
        let allotment = self.allotments.as_ref()?.find(addr.0, &mut Texts::default());
        Allotment::of_word(allotment).block_of(port)
    }

    pub(crate) fn label(&self, alert: &mut Alert) {
        if self.names.is_none() {
            return;
        }
        let flow = alert.endpoints;
        let [client, server] = [flow.client, flow.server].map(|addr| self.name_of(addr));
        let is_inside = |network: Option<&str>| network.is_some_and(|name| name != NAT64);
        let way = Way::between(is_inside(client), is_inside(server));
        alert.add_label(Label::Direction, [way.name()]);
        alert.add_label(
            Label::Network,
            client.into_iter().chain(server.filter(|_| server != client)),
        );
        alert.add_label(Label::ClientPorts, self.block_of(flow.client, flow.client_port));
        if server.is_some_and(has_hosts) && alert.is_break_in() {
            let victim = Hosts::at(flow.server, self.block_of(flow.server, flow.server_port));
            alert.add_label(Label::Victim, [victim]);
        }
    }
}

/// Whether the addresses of the network with this name are the operator's hosts.
fn has_hosts(name: &str) -> bool {
    ![MIRRORS, NAT64].contains(&name)
}

fn setting(kind: &str, flag: &str, advice: &str) -> Result<(String, String), String> {
    let (name, value) = flag.split_once('=').ok_or(advice)?;
    let (key, value) = (format!("{kind}{}", name.trim()), value.trim().to_owned());
    Builder::default().add(&key, &value)?;
    Ok((key, value))
}

impl Builder {
    pub fn add(&mut self, key: &str, value: &str) -> Result<(), String> {
        if let Some(name) = key.strip_prefix(NETWORK) {
            if name.is_empty()
                || name.contains(|c: char| !c.is_alphanumeric() && !"-_.".contains(c))
            {
                return Err(format!(
                    "a network's name has letters, digits and -_. only, not {name:?}"
                ));
            }
            for prefix in prefixes(value)? {
                if let Some(other) = self.named.insert(prefix, name.into()).filter(|it| it != name)
                {
                    return Err(format!("{prefix} is already the network {other}"));
                }
            }
        } else if let Some(addresses) = key.strip_prefix(PORT_BLOCK) {
            for prefix in prefixes(addresses)? {
                if prefix.addr().is_ipv6() {
                    return Err(format!("only IPv4 addresses have port blocks, not {prefix}"));
                }
                self.nat.insert(prefix, value.parse()?);
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Networks {
        let Self { mut named, nat } = self;
        let unnamed = nat.keys().filter(|nat| !named.keys().any(|prefix| prefix.contains(*nat)));
        named.extend(Vec::from_iter(unnamed.map(|prefix| (*prefix, NAT.to_owned()))));
        let allotments = Vec::from_iter(nat.iter().map(|(prefix, it)| (*prefix, it.number())));
        let called = |wanted| named.iter().filter(move |it| it.1 == wanted).map(|it| *it.0);
        let hosts = Vec::from_iter(named.iter().map(|(it, name)| (*it, has_hosts(name).into())));
        let addresses = |it: IpNet| it.network().into()..=it.broadcast().into();
        Networks {
            hosts: named
                .values()
                .any(|it| has_hosts(it))
                .then(|| Arc::new(Lookup::by_prefix(&hosts, 0))),
            mirrors: called(MIRRORS).map(addresses).collect(),
            tunnel_ends: called(TUNNELS).map(addresses).collect(),
            nat64: Nat64::with_own(called(NAT64)),
            names: (!named.is_empty()).then(|| Arc::new(Lookup::names(named))),
            allotments: (!nat.is_empty()).then(|| Arc::new(Lookup::by_prefix(&allotments, 0))),
        }
    }
}

fn prefixes(list: &str) -> Result<Vec<IpNet>, String> {
    let prefix = |text: &str| {
        let prefix = text.parse().ok().or_else(|| text.parse::<IpAddr>().ok().map(IpNet::from));
        let wrong = || format!("{text:?} is not an address, or a prefix such as 192.0.2.0/24");
        prefix.as_ref().map(IpNet::trunc).ok_or_else(wrong)
    };
    list.trim_end_matches(',').split([',', '\n']).map(str::trim).map(prefix).collect()
}
