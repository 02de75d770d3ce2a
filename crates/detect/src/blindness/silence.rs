//! Which events rest on something not having been seen, and on what.

use seine_flow::Service;
use seine_model::{Digest, Event, EventData, Limits, ServiceId, Time, proto};

use super::Reach;

/// How far an answer on one tap can be stamped before its try on another.
const TAP_SKEW: Time = seine_model::SECOND / 10;

/// What was not seen, from a time until the event.
#[derive(Clone, Copy)]
pub(super) struct Silence {
    missing: Missing,
    pub since: Time,
    /// Only a flood's refusal explains it, which can take all answers and leave their questions.
    needs_flood: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Missing {
    /// A RST was seen.
    Nothing,
    /// More from the client, which takes the same path as its try.
    FollowUp,
    /// Anything from the server, which may take any path.
    Answer,
    /// The same, where the client acts as if it had come.
    AcknowledgedAnswer,
    /// The client's side of a login, which shows whether the credentials are new.
    Credentials,
}

/// Whether a refusal with no user has lost its request, though the handshake was seen.
fn shows_users(service: ServiceId) -> bool {
    service != Service::Ssh.into() && service != Service::Vnc.into()
}

/// A SYN or a ping is a repeated try whatever has come of the last.
fn rests_on_silence(repeated: u8) -> bool {
    !matches!(repeated, proto::TCP | proto::ICMP | proto::ICMPV6)
}

impl Silence {
    #[inline]
    pub fn behind(event: &Event, limits: &Limits) -> Option<Self> {
        let tried_at = event.moment.cause.time;
        let is_timed_out = tried_at < event.moment.time;
        // Without a handshake, what looks like a try may be the rest of something that was lost.
        let as_probe = if event.endpoints.proto == proto::UDP { limits.linger } else { 0 };
        let (missing, before) = match event.data {
            EventData::ContactMissed { stray: true, refused: true, .. } => {
                (Missing::FollowUp, limits.linger)
            }
            EventData::ContactMissed { refused: true, .. } => (Missing::Nothing, 0),
            EventData::ContactMissed { stray: true, .. }
            | EventData::ContactMade { answered: false, .. } => (Missing::Answer, limits.linger),
            EventData::ContactMissed { followed_up: true, .. } => (Missing::AcknowledgedAnswer, 0),
            EventData::ContactMissed { .. } if event.endpoints.proto == proto::TCP => {
                (Missing::FollowUp, 0)
            }
            EventData::AttemptFailed {} if is_timed_out => (Missing::FollowUp, 0),
            EventData::ContactMissed { .. }
            | EventData::AttemptUnconfirmed {}
            | EventData::ProbeUnanswered {} => (Missing::Answer, as_probe),
            EventData::TryRepeated { .. } if rests_on_silence(event.endpoints.proto) => {
                (Missing::Answer, limits.linger)
            }
            EventData::AnswerDue {} => (Missing::Answer, 0),
            EventData::LoginFailed {
                service,
                user: [],
                password: Digest::UNKNOWN,
                repeated: false,
                spoofable,
                ..
            } if event.is_unasked && (spoofable || shows_users(service)) => {
                (Missing::Credentials, limits.linger)
            }
            EventData::LoginSucceeded {
                user: [],
                password: Digest::UNKNOWN,
                repeated: false,
                spoofable: true,
                ..
            } if event.is_unasked => (Missing::Credentials, limits.linger),
            _ => return None,
        };
        let since = tried_at.saturating_sub(before.saturating_add(TAP_SKEW));
        Some(Self { missing, since, needs_flood: event.data == EventData::AnswerDue {} })
    }

    /// Whether a loss can explain it, on the source that carried the try or on another.
    pub fn is_explained_by(
        self,
        (reach, is_flood): (Reach, bool),
        is_own: bool,
        is_exposed: bool,
    ) -> bool {
        match reach {
            _ if self.needs_flood && !is_flood => false,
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
