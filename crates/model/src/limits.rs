use serde::{Deserialize, Serialize};

use crate::{SECOND, Time};

const MAX_TIMEOUT: Time = 24 * 3600 * SECOND;
const MAX_HOLE_BYTES: u32 = 1 << 24;

/// The most by which two taps' stamps of one moment differ. Every wait for a slower tap follows from it.
pub const SKEW: Time = SECOND / 4;

/// The timeouts and limits of flows. Each is per flow, so none depends on the pool's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// How long a TCP flow lasts without a packet.
    pub tcp_idle: Time,
    /// How long any other flow lasts without a packet.
    pub other_idle: Time,
    /// How long a closed flow is still read.
    pub linger: Time,
    /// How long an attempt or a probe waits for an answer.
    pub attempt: Time,
    /// How long a datagram's fragments are kept.
    pub fragments: Time,
    /// How long it is remembered that a client has missed a service, and how often a reached one is reported.
    pub contact: Time,
    /// How long it is remembered that a client has sent a server some credentials.
    pub credentials: Time,
    /// How long bytes wait behind a hole.
    pub hole: Time,
    /// How many bytes wait behind a hole.
    pub hole_bytes: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            tcp_idle: 300 * SECOND,
            other_idle: 60 * SECOND,
            linger: 5 * SECOND,
            attempt: SECOND,
            fragments: 30 * SECOND,
            contact: 60 * SECOND,
            credentials: 1800 * SECOND,
            hole: 5 * SECOND,
            hole_bytes: 65_536,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LimitError {
    #[error("flows have no such setting; they have {}", Limits::NAMES.join(", "))]
    Name,
    #[error("expected a time from 1ms to 24h, such as 500ms, 30s or 5m")]
    Time,
    #[error("expected a number of bytes from 1 to {MAX_HOLE_BYTES}")]
    Bytes,
}

impl Limits {
    pub const NAMES: [&str; 9] = [
        "tcp_idle",
        "other_idle",
        "linger",
        "attempt",
        "fragments",
        "contact",
        "credentials",
        "hole",
        "hole_bytes",
    ];

    /// Each of [`Self::NAMES`], with its value as [`Self::set`] takes it.
    pub fn settings(&self) -> [(&'static str, String); 9] {
        let Self {
            tcp_idle,
            other_idle,
            linger,
            attempt,
            fragments,
            contact,
            credentials,
            hole,
            hole_bytes,
        } = *self;
        let times = [tcp_idle, other_idle, linger, attempt, fragments, contact, credentials, hole];
        std::array::from_fn(|at| {
            let value = match times.get(at) {
                Some(time) if time % SECOND == 0 => format!("{}s", time / SECOND),
                Some(time) => format!("{}ms", time / (SECOND / 1000)),
                None => hole_bytes.to_string(),
            };
            (Self::NAMES[at], value)
        })
    }

    /// Applies the setting `flow.NAME=VALUE`.
    pub fn set(&mut self, name: &str, value: &str) -> Result<(), LimitError> {
        let timeout = match name {
            "tcp_idle" => &mut self.tcp_idle,
            "other_idle" => &mut self.other_idle,
            "linger" => &mut self.linger,
            "attempt" => &mut self.attempt,
            "fragments" => &mut self.fragments,
            "contact" => &mut self.contact,
            "credentials" => &mut self.credentials,
            "hole" => &mut self.hole,
            "hole_bytes" => {
                let bytes = value.parse().ok().filter(|bytes| (1..=MAX_HOLE_BYTES).contains(bytes));
                self.hole_bytes = bytes.ok_or(LimitError::Bytes)?;
                return Ok(());
            }
            _ => return Err(LimitError::Name),
        };
        *timeout = parse_timeout(value).ok_or(LimitError::Time)?;
        Ok(())
    }
}

fn parse_timeout(text: &str) -> Option<Time> {
    let number = text.trim_end_matches(char::is_alphabetic);
    let unit = match &text[number.len()..] {
        "ms" => SECOND / 1000,
        "s" | "" => SECOND,
        "m" => 60 * SECOND,
        "h" => 3600 * SECOND,
        _ => return None,
    };
    number.parse::<Time>().ok()?.checked_mul(unit).filter(|time| (1..=MAX_TIMEOUT).contains(time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_take_units_and_refuse_nonsense() {
        let mut limits = Limits::default();
        limits.set("attempt", "250ms").unwrap();
        limits.set("tcp_idle", "10m").unwrap();
        assert_eq!((limits.attempt, limits.tcp_idle), (SECOND / 4, 600 * SECOND));
        for value in ["0s", "25h", "-1s", "1.5s", "s", "3 days", "99999999999999h"] {
            assert_eq!(limits.set("hole", value), Err(LimitError::Time), "{value}");
        }
        assert_eq!(limits.set("hole_bytes", "0"), Err(LimitError::Bytes));
        assert_eq!(limits.set("idle", "1s"), Err(LimitError::Name));
        assert!(Limits::NAMES.iter().all(|name| limits.set(name, "7").is_ok()));
    }
}
