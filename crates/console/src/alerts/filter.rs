//! Which alerts a reader wants. The command line, the API and the console share it.

use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use seine_model::{Alert, Time};

/// An alert must pass every part that is given.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// Any one of these.
    pub rules: Vec<String>,
    /// Whole words of the subject, so that `10.0.0.1` does not find `10.0.0.12`.
    pub subject: Option<String>,
    pub since: Option<Time>,
    /// Exclusive.
    pub until: Option<Time>,
}

impl Filter {
    pub(crate) fn set(&mut self, name: &str, value: &str) -> Result<(), String> {
        match name {
            "rule" => self.rules.extend(value.split(',').map(String::from)),
            "subject" => self.subject = Some(value.into()),
            "since" => self.since = Some(parse_time(value)?),
            "until" => self.until = Some(parse_time(value)?),
            _ => return Err("no such parameter".into()),
        }
        Ok(())
    }

    pub fn passes(&self, alert: &Alert) -> bool {
        self.passes_rule(&alert.rule)
            && self.passes_time(alert.time)
            && self.passes_subject(&alert.subject)
    }

    pub(super) fn passes_rule(&self, rule: &str) -> bool {
        self.rules.is_empty() || self.rules.iter().any(|wanted| wanted == rule)
    }

    pub(super) fn passes_time(&self, time: Time) -> bool {
        self.since.is_none_or(|since| since <= time) && self.until.is_none_or(|until| time < until)
    }

    pub(super) fn passes_subject(&self, subject: &str) -> bool {
        self.subject.as_deref().is_none_or(|wanted| {
            let mut starts =
                [0].into_iter().chain(subject.match_indices(' ').map(|(at, _)| at + 1));
            starts.any(|at| {
                let rest = subject[at..].strip_prefix(wanted);
                rest.is_some_and(|rest| rest.is_empty() || rest.starts_with(' '))
            })
        })
    }
}

/// RFC 3339, a date or a time in UTC, Unix seconds, or a time ago such as `15m`.
pub fn parse_time(text: &str) -> Result<Time, String> {
    let unix = || Timestamp::from_second(text.parse().ok()?).ok();
    let civil = || TimeZone::UTC.to_timestamp(text.parse::<DateTime>().ok()?).ok();
    let ago = || {
        let now = Timestamp::now().to_zoned(TimeZone::UTC);
        Some(now.checked_sub(text.parse::<Span>().ok()?.abs()).ok()?.timestamp())
    };
    let time = unix().or_else(|| text.parse().ok()).or_else(civil).or_else(ago);
    let time = time.ok_or("give a time such as 2027-01-04T12:00:00Z, 2027-01-04 or 15m")?;
    Ok(time.as_nanosecond().clamp(0, Time::MAX.into()) as Time)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use seine_model::SECOND;

    use super::*;

    #[test]
    fn a_subject_is_found_by_whole_words() {
        let finds = |wanted: &str| {
            Filter { subject: Some(wanted.into()), ..Filter::default() }
                .passes_subject("10.0.0.12 22 root")
        };
        assert!(["10.0.0.12", "22", "root", "10.0.0.12 22"].into_iter().all(finds));
        assert!(!["10.0.0.1", "2", "oot", "10.0.0.12 root"].into_iter().any(finds));
    }

    #[test]
    fn times_come_in_several_forms() {
        let noon = Ok(1_799_064_000 * SECOND);
        for text in [
            "1799064000",
            "2027-01-04T12:00:00Z",
            "2027-01-04T13:00:00+01:00",
            "2027-01-04T12:00:00.000000+0000",
            "2027-01-04 12:00",
        ] {
            assert_eq!(parse_time(text), noon, "{text}");
        }
        assert_eq!(parse_time("2027-01-04"), Ok((1_799_064_000 - 12 * 3600) * SECOND));
        assert!(parse_time("2d").unwrap() < parse_time("15m").unwrap());
        assert!(parse_time("soon").is_err());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_time_is_read_or_refused_with_advice(text in "[-+0-9:TZ .dhmy]{0,24}|\\PC{0,8}") {
            prop_assert!(parse_time(&text).err().is_none_or(|why| why.starts_with("give a time")));
        }
    }
}
