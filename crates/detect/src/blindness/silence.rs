//! Which events rest on something not having been seen, and on what.

use seine_flow::{Service, age_of_flow};
use seine_model::{Digest, Event, EventData, Limits, SECOND, ServiceId, Time, proto};

use super::Reach;

/// How far an answer on one tap can be stamped before its try on another.
const TAP_SKEW: Time = SECOND / 10;

/// For so long a resolver may look up what a client has asked it for.
pub(super) const CAUSE_ELSEWHERE: Time = 30 * SECOND;

/// What was not seen, from a time until the event.
#[derive(Clone, Copy)]
pub(super) struct Silence {
    missing: Missing,
    pub since: Time,
    /// The flow shows that something was sent and not seen, so the least loss explains it.
    pub is_sure_loss: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Missing {
    /// A RST was seen.
    Nothing,
    /// More from the client, which takes the same path as its try.
    FollowUp,
    /// Anything from the other side, which may take any path.
    Answer,
    /// The same, where the client acts as if it had come.
    AcknowledgedAnswer,
    /// The client's side of a login, which shows whether the credentials are new.
    Credentials,
}

/// Whether a refusal with no password has lost its request, though the handshake was seen.
fn shows_users(service: ServiceId) -> bool {
    service != Service::Ssh.into() && service != Service::Vnc.into()
}

/// A SYN or a ping is a repeated try whatever has come of the last.
fn rests_on_silence(repeated: u8) -> bool {
    !matches!(repeated, proto::TCP | proto::ICMP | proto::ICMPV6)
}

impl Silence {
    /// It has no arm for other events, so that a new one must be given its place.
    #[inline]
    pub fn behind(event: &Event, limits: &Limits) -> Option<Self> {
        use EventData as E;
        let (tried_at, proto) = (event.moment.cause.time, event.endpoints.proto);
        let is_timed_out = tried_at < event.moment.time;
        // Without a handshake, what looks like a try may be the rest of something that was lost.
        let as_probe = if proto == proto::UDP { limits.linger } else { 0 };
        // A server may take any time over its verdict.
        let in_flow = || limits.linger + age_of_flow(event.flow_serial, tried_at);
        let (missing, before) = match event.data {
            E::ContactMissed { stray: true, refused: true, .. } => (Missing::FollowUp, limits.linger),
            E::ContactMissed { refused: true, .. } => (Missing::Nothing, 0),
            E::ContactMissed { stray: true, .. } | E::ContactMade { answered: false, .. } => {
                (Missing::Answer, limits.linger)
            }
            E::ContactMissed { followed_up: true, .. } => (Missing::AcknowledgedAnswer, 0),
            E::ContactMissed { .. } if proto == proto::TCP => (Missing::FollowUp, 0),
            E::AttemptFailed {} => is_timed_out.then_some((Missing::FollowUp, 0))?,
            E::ContactMissed { .. } | E::AttemptUnconfirmed {} | E::ProbeUnanswered {} => {
                (Missing::Answer, as_probe)
            }
            E::TryRepeated { .. } => {
                rests_on_silence(proto).then_some((Missing::Answer, limits.linger))?
            }
            E::FlowRepeated { answered } => (!answered).then_some((Missing::Answer, limits.linger))?,
            E::TunnelProbed { .. } | E::StrayAnswer { .. } => (Missing::Answer, limits.linger),
            // What a service sends is weighed against the requests that were seen.
            E::ServiceDatagram { from_client, .. } => {
                from_client.then_some((Missing::Answer, limits.linger))?
            }
            E::AnswerDue { .. } => (Missing::Answer, 0),
            E::LoginFailed { service, password, repeated, spoofable, .. } => {
                let is_lost = event.is_unasked && (spoofable || shows_users(service));
                (is_lost && password == Digest::UNKNOWN && !repeated)
                    .then(|| (Missing::Credentials, in_flow()))?
            }
            E::LoginSucceeded { user, password, repeated, spoofable, .. } => {
                let is_lost = event.is_unasked && spoofable && user.is_empty();
                (is_lost && password == Digest::UNKNOWN && !repeated)
                    .then(|| (Missing::Credentials, in_flow()))?
            }
            // These say what a packet held.
            E::Packet { .. }
            | E::FlowStarted { .. }
            | E::FlowJoined { .. }
            | E::StraySegment { .. }
            | E::SynMarked {}
            | E::TryWrapped { .. }
            | E::PortAnnounced { .. }
            | E::PortClosed { .. }
            | E::StreamMatch { .. }
            | E::DatagramMatch { .. }
            | E::DnsQuery { .. }
            | E::DnsAnswered { .. }
            | E::DnsResolved { .. }
            | E::DnsReferred { .. }
            | E::Nxdomain { .. }
            | E::TlsHello { .. }
            | E::QuicHello { .. }
            | E::HttpRequest { .. }
            | E::MailBegun { .. }
            | E::GroupAsked { .. }
            | E::GroupAnswered { .. }
            | E::NoticeSent {}
            | E::UdpMessage { .. }
            | E::CommunitySent { .. }
            | E::CommunityAccepted { .. }
            | E::SnmpRefused { .. }
            | E::UserRefused { .. }
            | E::LoginPutOff { .. }
            | E::LoginRedirected { .. }
            // A connection's numbers show its readers what they have missed.
            | E::KeyRefused { .. }
            | E::ShortSession { .. }
            | E::OverlapConflict { .. }
            | E::StreamAnomaly { .. }
            // These speak for their client.
            | E::AttemptAnswered {}
            | E::ProbeAnswered {}
            | E::ContactMade { answered: true, .. }
            | E::ContactLost {}
            | E::LongSession { .. }
            | E::LoginUnpaired { .. }
            | E::UserAccepted { .. }
            | E::ChallengeMet { .. }
            // A record counts what was seen, and the history lists its gaps.
            | E::FlowEnded { .. }
            // These stand in for others.
            | E::ContactDiscounted { .. }
            | E::ContactWithheld {}
            | E::AnswerWithheld {} => return None,
        };
        let since = tried_at.saturating_sub(before.saturating_add(TAP_SKEW));
        // With no handshake, the client's side may pass no tap at all.
        let is_sure_loss = matches!(event.data, E::LoginFailed { spoofable: false, .. });
        Some(Self { missing, since, is_sure_loss })
    }

    /// Whether a loss can explain it, on the source that carried the try or on another.
    pub fn is_explained_by(self, reach: Reach, is_own: bool, is_exposed: bool) -> bool {
        match reach {
            _ if self.missing == Missing::Nothing => false,
            Reach::Everyone => is_own || self.missing != Missing::FollowUp,
            Reach::Own => is_own || is_exposed && self.missing != Missing::FollowUp,
            Reach::Answers => self.missing != Missing::FollowUp,
            Reach::OwnAnswers => is_own && self.missing != Missing::FollowUp,
            Reach::Handshakes => {
                !is_own
                    && matches!(self.missing, Missing::AcknowledgedAnswer | Missing::Credentials)
            }
            Reach::Exposed => false,
        }
    }
}
