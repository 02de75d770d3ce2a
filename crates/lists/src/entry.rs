//! One value of a feed, in the spellings that publishers use.

use std::net::{IpAddr, SocketAddr};

use ipnet::{IpNet, Ipv4Subnets, Ipv6Subnets};

const MAX_DOMAIN_BYTES: usize = 253;

#[derive(Default)]
pub struct Entries {
    /// With no host bits.
    pub prefixes: Vec<IpNet>,
    /// Each is [plain](is_plain_name).
    pub domains: Vec<String>,
}

pub(crate) enum Entry {
    Prefix(IpNet),
    /// Of one family, with both ends.
    Range(IpAddr, IpAddr),
    Domain(String),
}

impl Entries {
    pub(crate) fn add(&mut self, entry: Entry) {
        match entry {
            Entry::Prefix(prefix) => self.prefixes.push(prefix),
            Entry::Range(IpAddr::V4(first), IpAddr::V4(last)) => {
                self.prefixes.extend(Ipv4Subnets::new(first, last, 0).map(IpNet::from))
            }
            Entry::Range(IpAddr::V6(first), IpAddr::V6(last)) => {
                self.prefixes.extend(Ipv6Subnets::new(first, last, 0).map(IpNet::from))
            }
            Entry::Range(..) => {}
            Entry::Domain(domain) => self.domains.push(domain),
        }
    }
}

impl Entry {
    /// The error says what is wrong with the value.
    pub fn read(value: &str) -> Result<Self, &'static str> {
        if let Some(entry) = Self::of_addresses(value) {
            return Ok(entry);
        }
        let mut value = value.to_ascii_lowercase();
        if value.contains(['[', '(', '{']) {
            let dots = ["[.]", "(.)", "{.}", "[dot]", "(dot)"];
            value = dots.iter().fold(value, |it, dot| it.replace(dot, ".")).replace("[:]", ":");
        }
        match Self::of_addresses(&value).or_else(|| Self::of_domain(&value)) {
            Some(entry) => Ok(entry),
            None if value.contains("://") => Err("is a URL; a list takes whole hosts only"),
            None if !value.is_ascii() && value.contains('.') => {
                Err("is not in ASCII; write a Unicode name in its xn-- form")
            }
            None => Err("is no address, prefix or domain"),
        }
    }

    fn range(first: &str, last: &str) -> Option<Self> {
        let (first, last): (IpAddr, IpAddr) =
            (first.trim().parse().ok()?, last.trim().parse().ok()?);
        let (first, last) = (first.to_canonical(), last.to_canonical());
        (first <= last && first.is_ipv4() == last.is_ipv4()).then_some(Self::Range(first, last))
    }

    fn of_addresses(value: &str) -> Option<Self> {
        let addr = value.parse().or_else(|_| value.parse::<SocketAddr>().map(|it| it.ip()));
        match addr.map(IpNet::from).or_else(|_| value.parse()) {
            Ok(prefix) => Some(Self::Prefix(canonical(prefix))),
            Err(_) => value.split_once('-').and_then(|(first, last)| Self::range(first, last)),
        }
    }

    fn of_domain(value: &str) -> Option<Self> {
        let of_ad_blocker = value.strip_prefix("||").and_then(|it| it.strip_suffix('^'));
        let marked = of_ad_blocker.or(value.strip_prefix("*.")).or(value.strip_prefix('.'));
        let name = marked.unwrap_or(value);
        let with_port = name.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok());
        let name = with_port.map_or(name, |(name, _)| name);
        let name = name.strip_suffix('.').unwrap_or(name);
        // A lone word, or an address with a slip, must not pass for a domain.
        let is_likely = match name.rsplit_once('.') {
            Some((under, top)) => {
                top.starts_with(|c: char| c.is_ascii_alphabetic())
                    && format!("{under}.0").parse::<IpAddr>().is_err()
            }
            None => marked.is_some(),
        };
        (is_likely && is_plain_name(name)).then(|| Self::Domain(name.into()))
    }
}

/// Packets have no IPv4-mapped addresses. The block of them all is in lists of IPv6 bogons, and
/// does not mean all of IPv4.
fn canonical(prefix: IpNet) -> IpNet {
    match (prefix.addr().to_canonical(), prefix.prefix_len()) {
        (addr @ IpAddr::V4(_), bits @ 97..) => IpNet::new_assert(addr, bits - 96),
        _ => prefix,
    }
}

/// As feeds do: one address has no length.
pub(crate) fn spelt(prefix: &IpNet) -> String {
    let is_one = prefix.prefix_len() == prefix.max_prefix_len();
    if is_one { prefix.addr().to_string() } else { prefix.to_string() }
}

/// Whether it is a name as a list holds it: labels in lower case, and nothing else.
pub fn is_plain_name(name: &str) -> bool {
    let is_in_label = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
    name.len() <= MAX_DOMAIN_BYTES
        && name.split('.').all(|label| !label.is_empty() && label.bytes().all(is_in_label))
}
