use serde::{Deserialize, Serialize};

use crate::{Endpoints, Hosts, PortBlock, Stamp, Time, Way};

/// The first firing of a rule for a subject and a window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub time: Time,
    /// The flow that triggered it.
    pub endpoints: Endpoints,
    pub rule: String,
    /// Printable ASCII: other bytes from packets are already escaped.
    pub subject: String,
    pub window_start_s: u64,
    pub signature_id: u32,
    pub revision: u32,
    pub signature: String,
    pub category: String,
    pub severity: u8,
    /// A MITRE ATT&CK technique such as `T1046`, or empty.
    pub technique: String,
    /// Bounded, named lists of printable values. Its [`Label`]s follow those of the rule.
    pub evidence: Vec<(String, Vec<String>)>,
    /// The packet that caused it, while its tap is still to be [named](Self::name_tap).
    #[serde(skip)]
    pub cause: Option<Stamp>,
}

/// What an alert says of its flow once the operator has named networks.
#[derive(Clone, Copy)]
pub enum Label {
    Direction,
    Network,
    ClientPorts,
    Tap,
    /// The host of ours that was broken into. Only incidents read it, and no record shows it.
    Victim,
    /// The subject without its texts, if one of those would pass for the actor. No record shows it either.
    Actor,
}

impl Label {
    /// Begins a label's name among the evidence. No rule can write it.
    pub const MARK: char = '@';

    pub fn key(self) -> &'static str {
        ["@direction", "@network", "@client_ports", "@tap", "@victim", "@actor"][self as usize]
    }

    pub fn is_hidden(key: &str) -> bool {
        [Self::Victim, Self::Actor].into_iter().any(|it| it.key() == key)
    }
}

impl Alert {
    /// The first value of that evidence.
    pub fn shows(&self, name: &str) -> Option<&str> {
        self.evidence.iter().find(|(own, _)| own == name)?.1.first().map(String::as_str)
    }

    pub fn label(&self, label: Label) -> Option<&str> {
        self.shows(label.key())
    }

    pub fn add_label(&mut self, label: Label, values: impl IntoIterator<Item: ToString>) {
        let values = Vec::from_iter(values.into_iter().map(|value| value.to_string()));
        self.evidence.extend((!values.is_empty()).then(|| (label.key().into(), values)));
    }

    pub fn way(&self) -> Option<Way> {
        self.label(Label::Direction)?.parse().ok()
    }

    pub fn client_ports(&self) -> Option<PortBlock> {
        self.label(Label::ClientPorts)?.parse().ok()
    }

    /// Whether it tells of a login with guessed or stolen credentials, at the server that it names.
    pub fn is_break_in(&self) -> bool {
        const VALID_ACCOUNTS: &str = "T1078";
        let server = self.endpoints.server;
        let is_server = |it: Hosts| (it.first, it.last) == (server, server);
        self.technique.split('.').next() == Some(VALID_ACCOUNTS)
            && self.subject.split(' ').any(|word| Hosts::read(word).is_some_and(is_server))
    }

    pub fn victim(&self) -> Option<Hosts> {
        Hosts::read(self.label(Label::Victim)?)
    }

    /// Rules know a source only by its rank, so whoever runs them names it.
    pub fn name_tap<'a>(&mut self, source_of: impl FnOnce(Stamp) -> Option<&'a str>) {
        let tap = self.cause.take().and_then(source_of);
        self.add_label(Label::Tap, tap);
    }
}
