//! HTTP logins: Basic, Digest and NTLM, to a server or a proxy. Also the host of each request.

mod authorization;
pub(crate) mod copies;
mod head;
mod message;
mod syntax;
mod thinning;

pub(crate) use syntax::note;
pub(crate) use thinning::{has_credentials, keep_hosts};
#[path = "../earlier/http_v1.rs"]
pub(crate) mod v1;

use seine_model::{EventKind, Time};
use serde::{Deserialize, Serialize};

use self::head::{Framing, Head, Request};
use self::message::{Messages, Part};
use crate::Service;
use crate::protocol::{Context, Emit, Finding, Outcome, Protocol, Reads, Registration, Tcp};
use crate::waiting::{Answer, Missed, Pairing, Sought, Waiting};

const PORTS: &[u16] = &[80, 8000, 8080];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Http {
    requests: Messages,
    #[serde(serialize_with = "Waiting::save", deserialize_with = "Waiting::load_counted")]
    waiting: Waiting<Request>,
    responses: Messages,
    /// Whether a request has been answered since the last gap, so that none can be missing.
    is_paired: bool,
}

impl Http {
    pub const REGISTRATION: Registration = Registration {
        name: "http",
        events: &[
            EventKind::LoginFailed,
            EventKind::LoginSucceeded,
            EventKind::LoginRedirected,
            EventKind::HttpRequest,
        ],
        tcp: Some(Tcp {
            ports: PORTS,
            probe: syntax::probe,
            from_client: Reads::Picked,
            from_server: Reads::Picked,
            keep: |_, _| {},
            keep_text: Some(thinning::keep),
            marks: thinning::MARKS,
            line_marks: thinning::LINE_MARKS,
            ..Tcp::TEXT
        }),
        udp: None,
    };

    fn request(&mut self, Head { request, framing, .. }: Head) {
        if framing != Framing::Unstated {
            self.requests.begin_body(framing);
        } else if request.is_connect {
            self.requests.restart(Part::Lost);
        }
        // Its response starts a line, whatever was left of one whose head was missed. If that went
        // unread, each later response would be taken for the one before.
        if self.responses.part == Part::Lost && self.waiting.is_empty() {
            self.responses.restart(Part::Lost);
        }
        self.waiting.push(request.is_notable().then_some(request));
    }

    fn response(&mut self, head: &Head, context: Context, emit: Emit) {
        if head.status == 101 {
            self.requests.restart(Part::Upgraded);
            return self.responses.restart(Part::Upgraded);
        } else if head.status / 100 == 1 {
            return;
        }
        // The server has answered a request in what we took for a body, so it ignores such bodies.
        // Or it has answered one whose head was missed, and whose body need not end a line.
        let is_in_body = self.is_paired && self.requests.skips() > 0;
        let is_uncounted =
            self.waiting.is_empty() && (is_in_body || self.requests.part == Part::Lost);
        if is_uncounted {
            self.requests.restart(Part::Lost);
        }
        self.is_paired |= !self.waiting.is_empty();
        let request = self.waiting.pop().unwrap_or_default();
        if is_uncounted || matches!(head.status, 400 | 405 | 408 | 414 | 500..) {
            self.waiting.pairing.may_be_unasked();
        }
        let [for_server, for_proxy] = request.credentials;
        let (tried, answer) = match head.status {
            _ if head.is_stale() => (for_server.or(for_proxy), Answer::Other),
            401 => (for_server, Answer::Refused),
            407 => (for_proxy, Answer::Refused),
            200..=299 | 304 => (for_server.or(for_proxy), Answer::Accepted),
            301..=303 | 307 | 308 => (for_server, Answer::Redirected),
            _ => (for_server.or(for_proxy), Answer::Other),
        };
        let pairing = &mut self.waiting.pairing;
        // A response too many shows a request that was hidden as if in a tunnel, or a try that got another's.
        let is_spare =
            pairing.is_stray() && head.status != 408 && (is_uncounted || pairing.has_had_try());
        let has_try = tried.is_some();
        pairing.judge(Service::Http, tried.map(|tried| *tried), answer, emit);
        if context.is_blind && (is_spare || has_try && pairing.may_lose_success()) {
            emit(Finding::hidden_login());
        }

        let is_tunnel = request.is_connect && head.status / 100 == 2;
        if request.is_connect && !is_tunnel && self.requests.part == Part::Lost {
            self.requests.part = Part::Start;
        }
        if is_tunnel || matches!(head.status, 204 | 304) {
            return;
        }
        if self.waiting.pairing.is_unsure() && head.framing != Framing::Length(0) {
            self.responses.restart(Part::BodyOrStatus(head.framing));
        } else if !request.is_head {
            self.responses.begin_body(head.framing);
        }
    }

    fn messages(&mut self, from_client: bool) -> &mut Messages {
        if from_client { &mut self.requests } else { &mut self.responses }
    }
}

impl Protocol for Http {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], context: Context, emit: Emit) {
        while let Some(head) =
            self.messages(from_client).next(&mut bytes, from_client, &context, emit)
        {
            if from_client { self.request(head) } else { self.response(&head, context, emit) }
        }
        if std::mem::take(&mut self.messages(from_client).is_cut) && context.is_proven {
            emit(Finding::hidden_login());
        }
    }

    fn unsearched(&mut self, from_client: bool, len: u32, _: Context, _: Emit) -> Outcome {
        // A tunnel's bytes are no requests, unless they get a response.
        let may_be_request = from_client && self.requests.part != Part::Lost;
        let outcome = match may_be_request || self.has_try() {
            _ if self.skips(from_client) >= len.into() => Outcome::Read,
            // A message starts as text, which no bulk does.
            true if self.messages(from_client).is_between() => Outcome::Lost,
            true => Outcome::Suspect,
            false => Outcome::Blind,
        };
        self.gap(from_client, len);
        outcome
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        let holds_request = match self.requests.part {
            // Some clients follow a body with an empty line.
            Part::Start => len as usize > "\r\n".len(),
            part => part == Part::Headers,
        };
        // Credentials that came before the gap still wait for their response.
        let is_awaited = from_client && !self.waiting.pairing.is_stray();
        let cut = self.requests.head.as_ref().map(|head| &head.request);
        let cut = cut.filter(|request| is_awaited && request.has_try()).cloned();
        if !self.messages(from_client).gap(len.into()) {
            self.waiting.gap(Missed::of(from_client, holds_request && cut.is_none()), len);
            cut.into_iter().for_each(|request| self.waiting.push(Some(request)));
            self.is_paired = false;
        }
    }

    fn missed_start(&mut self, from_client: bool) {
        let messages = self.messages(from_client);
        if messages.part == Part::Start {
            messages.part = Part::Lost;
        }
    }

    fn skips(&self, from_client: bool) -> u64 {
        if from_client { &self.requests } else { &self.responses }.skips()
    }

    fn skip(&mut self, from_client: bool, len: u32, now: Time) {
        self.waiting.pairing.silence_until(now);
        self.messages(from_client).skip(len.into());
    }

    fn drop_commands(&mut self) {
        self.waiting.gap(Missed::Replies, 0);
    }

    fn pairing(&mut self) -> Option<&mut Pairing> {
        Some(&mut self.waiting.pairing)
    }

    fn patience(&self) -> Option<Time> {
        self.waiting.pairing.patience()
    }

    fn has_try(&self) -> bool {
        self.waiting.any(Sought::Try, Request::has_try)
    }

    fn heap_bytes(&self) -> usize {
        let heads = self.requests.heap_bytes() + self.responses.heap_bytes();
        heads + self.waiting.heap_bytes(Request::heap_bytes)
    }
}
