//! VNC logins: the password of RFB's own authentication (RFC 6143, 7.1 and 7.2.2).

use seine_model::Digest;
use seine_model::EventKind::{LoginFailed, LoginPutOff, LoginSucceeded};
use serde::{Deserialize, Serialize};

use crate::lines::contains;
use crate::protocol::{Context, Emit, Finding, Protocol, Registration, Segment, Tcp};
use crate::{Probe, Service};

const VERSION: &[u8] = b"RFB 00#.###\n";
/// The response is as long.
const CHALLENGE_BYTES: usize = 16;
/// Enough for the longest list of security types, and the result.
const DEPTH_BYTES: u32 = 320;
const NO_PASSWORD: u8 = 1;
const PASSWORD: u8 = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Vnc {
    /// All that the server has said.
    heard: Vec<u8>,
    sent_bytes: u32,
    /// The client's byte after its version. From RFB 3.7 on, that is its security type.
    choice: Option<u8>,
    is_done: bool,
}

impl Vnc {
    pub const REGISTRATION: Registration = Registration {
        name: "vnc",
        events: &[LoginFailed, LoginSucceeded, LoginPutOff],
        tcp: Some(Tcp {
            usual_ports: &[5900],
            sends_filler: true,
            probe,
            may_have: |at, byte| byte == VERSION[at],
            ..Tcp::DEFAULT
        }),
        udp: None,
    };

    fn verdict(&self) -> Option<Finding<'static>> {
        let from_challenge = match self.heard.get(VERSION.len()..)? {
            // A lock-out meets whoever has connected too often, with or without a password.
            [0, 0, 0, 0, reason @ ..] => {
                return contains(reason, "failures").then(|| Finding::put_off(Service::Vnc, &[]));
            }
            // In RFB 3.3 the server chooses.
            [0, 0, 0, PASSWORD, rest @ ..] => rest,
            [count, rest @ ..] => {
                let (types, rest) = rest.split_at_checked((*count).into())?;
                let may_be_skipped = types.contains(&NO_PASSWORD);
                let is_chosen = self.choice.map_or(!may_be_skipped, |choice| choice == PASSWORD);
                (is_chosen && types.contains(&PASSWORD)).then_some(rest)?
            }
            [] => return None,
        };
        let [0, 0, 0, result @ 0..=2, ..] = *from_challenge.get(CHALLENGE_BYTES..)? else {
            return None;
        };
        let is_unasked = (self.sent_bytes as usize) < VERSION.len();
        Some(Finding::login(Service::Vnc, result == 0, &[], Digest::UNKNOWN).unasked_if(is_unasked))
    }
}

fn probe(Segment { bytes, is_start, .. }: Segment) -> Probe {
    if is_start { Probe::pattern(bytes, &[VERSION]).up_to(DEPTH_BYTES) } else { Probe::No }
}

impl Protocol for Vnc {
    fn data(&mut self, from_client: bool, bytes: &[u8], _: Context, emit: Emit) {
        if from_client {
            let at = VERSION.len().checked_sub(self.sent_bytes as usize);
            self.choice = self.choice.or(at.and_then(|at| bytes.get(at).copied()));
            self.sent_bytes = self.sent_bytes.saturating_add(bytes.len() as u32);
            return;
        }
        let room = (DEPTH_BYTES as usize).saturating_sub(self.heard.len());
        self.heard.extend(bytes.iter().take(room));
        if let Some(verdict) = self.verdict() {
            emit(verdict);
            self.is_done = true;
        }
    }

    /// A server sends much only for the kinds of security that are not read.
    fn has_stake(&self, from_client: bool) -> bool {
        from_client
    }

    fn content_bytes(&self, from_client: bool) -> u64 {
        if from_client && self.choice.is_some() { u64::MAX } else { 0 }
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        match from_client {
            true => self.sent_bytes = self.sent_bytes.saturating_add(len),
            false => self.is_done = true,
        }
    }

    fn is_done(&self) -> bool {
        self.is_done
    }

    fn heap_bytes(&self) -> usize {
        self.heard.len()
    }
}
