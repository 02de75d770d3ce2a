//! Each side's first frame says which build it runs. Nothing else passes unless the two are equal.

use std::collections::BTreeMap;
use std::time::Instant;

use crate::Role;
use crate::timers::{LISTED_FOR, WARN_EVERY};

/// Of a peer's build and name, more is not shown.
const MAX_TEXT_CHARS: usize = 80;
const MAX_REMEMBERED: usize = 256;

/// Every version must be able to read every other's, so it is lines of text. The third names the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Greeting {
    pub build: String,
    /// What messages call this party. If it is empty, the name in its credential serves.
    pub name: String,
}

impl Greeting {
    pub fn of(build: &str) -> Self {
        Self { build: build.into(), name: String::new() }
    }

    pub(crate) fn encode(&self, cluster: &str) -> Vec<u8> {
        format!("{}\n{}\n{cluster}", self.build, self.name).into_bytes()
    }

    pub(crate) fn decode(frame: &[u8]) -> (Self, String) {
        let text = String::from_utf8_lossy(frame);
        let mut lines = text.split('\n');
        let mut line = || lines.next().unwrap_or_default().to_owned();
        (Self { build: line(), name: line() }, line())
    }
}

/// A party that holds one of the cluster's credentials, and runs another build.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[error("the {role} {name} runs build {build}")]
pub struct OtherBuild {
    pub role: Role,
    pub name: String,
    pub build: String,
}

impl OtherBuild {
    pub(crate) fn new(role: Role, name: &str, build: &str) -> Self {
        let shown = |text: &str| text.escape_debug().take(MAX_TEXT_CHARS).collect();
        Self { role, name: shown(name), build: shown(build) }
    }
}

/// The peers that were refused lately, each with its host.
#[derive(Default)]
pub(crate) struct Refusals(BTreeMap<(OtherBuild, String), Refused>);

struct Refused {
    last: Instant,
    warned_at: Instant,
}

impl Refusals {
    /// Returns whether it is time to warn of this peer.
    pub fn add(&mut self, peer: OtherBuild, host: String, now: Instant) -> bool {
        self.0.retain(|_, refused| now - refused.last < WARN_EVERY);
        let key = (peer, host);
        let warned_at = match self.0.get(&key) {
            Some(refused) => Some(refused.warned_at).filter(|at| now - *at < WARN_EVERY),
            None if self.0.len() >= MAX_REMEMBERED => return false,
            None => None,
        };
        self.0.insert(key, Refused { last: now, warned_at: warned_at.unwrap_or(now) });
        warned_at.is_none()
    }

    pub fn recent(&self, now: Instant) -> Vec<(OtherBuild, String)> {
        let recent = self.0.iter().filter(|(_, refused)| now - refused.last < LISTED_FOR);
        recent.map(|(peer, _)| peer.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_peer_that_keeps_trying_is_listed_throughout_and_warned_of_once_a_minute() {
        let (mut refusals, start) = (Refusals::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        let peer = OtherBuild::new(Role::Worker, "w\n1", "other");
        let warnings =
            (0..150).filter(|&second| refusals.add(peer.clone(), "h".into(), at(second)));
        assert_eq!(Vec::from_iter(warnings), [0, 60, 120]);
        assert_eq!(refusals.recent(at(150))[0].0.to_string(), r"the worker w\n1 runs build other");
        assert!(refusals.recent(at(160)).is_empty());
    }

    #[test]
    fn the_list_has_a_limit() {
        let (mut refusals, now) = (Refusals::default(), Instant::now());
        for name in 0..2 * MAX_REMEMBERED {
            refusals.add(OtherBuild::new(Role::Reader, &name.to_string(), ""), "h".into(), now);
        }
        assert_eq!(refusals.recent(now).len(), MAX_REMEMBERED);
    }
}
