//! A filter's parts, as people write them.

use std::str::FromStr;

use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use seine_cluster::{Filter, read_hosts};
use seine_model::DAY;
use seine_model::Time;

pub(crate) fn read_filter<'a>(
    pairs: impl Iterator<Item = &'a (String, String)>,
) -> Result<(Filter, Period), String> {
    let (mut filter, mut since, mut until) = (Filter::default(), None, None);
    for (name, value) in pairs {
        let mut set = || {
            match name.as_str() {
                "rule" => filter.rules.extend(value.split(',').map(String::from)),
                "subject" if filter.subject != Default::default() => Err("give it once")?,
                "subject" => filter.subject = with_pluses(value).parse()?,
                "client" => once(&mut filter.client, read_hosts(value)?)?,
                "server" => once(&mut filter.server, read_hosts(value)?)?,
                "port" => once(&mut filter.port, value.trim().parse()?)?,
                "direction" => once(&mut filter.direction, value.parse()?)?,
                "severity" => once(&mut filter.severity, read_severity(value)?)?,
                "since" => once(&mut since, value.parse()?)?,
                "until" => once(&mut until, value.parse()?)?,
                _ => Err("no such parameter")?,
            }
            Ok(())
        };
        set().map_err(|why: String| format!("{name}: {why}"))?;
    }
    Ok((filter, Period { since, until }))
}

/// A plus that was not escaped arrives as a blank, which would part a Community ID into words.
fn with_pluses(text: &str) -> String {
    const ID_BYTES: usize = 30;
    let pieces = text.match_indices("1:").filter_map(|(at, _)| text.get(at..at + ID_BYTES));
    let ids = pieces.filter_map(|piece| Some((piece, crate::read_community_id(piece).ok()?)));
    ids.fold(text.into(), |text, (piece, id)| text.replace(piece, &id))
}

fn once<T>(place: &mut Option<T>, value: T) -> Result<(), &'static str> {
    place.replace(value).map_or(Ok(()), |_| Err("give it once"))
}

pub fn read_severity(text: &str) -> Result<u8, &'static str> {
    text.parse().ok().filter(|it| (1..=4).contains(it)).ok_or("give 1 (the worst), 2, 3 or 4")
}

/// RFC 3339, a date or a time in UTC, Unix seconds, or a span such as `15m`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum When {
    At(Time),
    /// A time of day, which is still to come today.
    LaterToday(Time),
    /// So long before the packet time that the detector has reached.
    Ago(Time),
}

impl FromStr for When {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_at(text, Timestamp::now())
    }
}

#[derive(Clone, Copy, Default)]
pub struct Period {
    pub since: Option<When>,
    pub until: Option<When>,
}

impl Period {
    pub fn needs_present(self) -> bool {
        [self.since, self.until].iter().any(|when| matches!(when, Some(When::Ago(_))))
    }

    /// `present` is the packet time that the detector has reached. A start that is still to come
    /// today is yesterday's, and so is an end that follows it today.
    pub fn ends(self, present: Time) -> (Option<Time>, Option<Time>) {
        // Before the first packet, the wall clock is the best guess at it.
        let present = if present == 0 { seine_detect::wall_clock() } else { present };
        let dated = |when| match (when, self.since) {
            (When::LaterToday(time), Some(When::LaterToday(start))) if time >= start => time - DAY,
            (When::At(time) | When::LaterToday(time), _) => time,
            (When::Ago(span), _) => present.saturating_sub(span),
        };
        (self.since.map(dated), self.until.map(dated))
    }
}

fn parse_at(text: &str, now: Timestamp) -> Result<When, String> {
    let text = text.trim().trim_matches(['"', '\'']);
    let local = text.strip_suffix("UTC").or(text.strip_suffix('Z')).unwrap_or(text).trim_end();
    let today = now.to_zoned(TimeZone::UTC);
    let in_utc = |time| TimeZone::UTC.to_timestamp(time).ok();
    let civil = |text: &str| in_utc(text.parse::<DateTime>().ok()?);
    let of_day = || {
        let padded = if local.find(':')? == 1 { format!("0{local}") } else { local.into() };
        let dated = format!("{}T{padded}", today.date());
        dated.parse().ok().or_else(|| civil(&dated))
    };
    let ago = || {
        let span = text.parse::<Span>().ok().filter(|_| !text.contains(':'))?;
        Some(today.checked_sub(span.abs()).ok()?.timestamp())
    };
    let in_ns = |time: Timestamp| time.as_nanosecond().clamp(0, Time::MAX.into()) as Time;
    let time = match (text.parse::<i64>(), text.len()) {
        // A year, or a time of day.
        (Ok(0..), 4) => None,
        (Ok(0..), 8) => civil(text),
        (Ok(0..), 12 | 14) => civil(&format!("{}T{}", &text[..8], &text[8..])),
        (Ok(seconds), _) => Timestamp::from_second(seconds).ok(),
        _ => text.parse().ok().or_else(|| civil(local)).or_else(of_day),
    };
    let when = match time {
        Some(time) if time > now && of_day().is_some() => Some(When::LaterToday(in_ns(time))),
        Some(time) => Some(When::At(in_ns(time))),
        None => ago().map(|then| When::Ago(in_ns(now) - in_ns(then))),
    };
    Ok(when.ok_or("give a time such as 2027-01-04T12:00:00Z, 2027-01-04, 12:00 or 15m")?)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use seine_model::SECOND;

    use super::*;

    fn parse_time(text: &str) -> Result<Time, String> {
        text.parse().map(|when| time_range(None, Some(when)).1.unwrap())
    }

    fn time_range(since: Option<When>, until: Option<When>) -> (Option<Time>, Option<Time>) {
        Period { since, until }.ends(10 * DAY)
    }

    #[test]
    fn a_span_counts_back_from_the_packet_time_that_was_reached() {
        let spans = ["2d", "15m", "11d"].map(|text| parse_time(text).unwrap());
        assert_eq!(spans, [8 * DAY, 10 * DAY - 900 * SECOND, 0]);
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
            "2027-01-04 12:00:00 UTC",
            "\"2027-01-04 12:00\"",
            "202701041200",
            "20270104120000",
        ] {
            assert_eq!(parse_time(text), noon, "{text}");
        }
        assert_eq!(parse_time("2027-01-04"), Ok((1_799_064_000 - 12 * 3600) * SECOND));
        assert!(parse_time("soon").is_err());
    }

    #[test]
    fn a_time_of_day_is_no_span_and_a_date_no_number() {
        let now = "2027-01-06T10:00:00Z".parse().unwrap();
        for (text, is_past, meant) in [
            ("19:06:00", false, "2027-01-06T19:06:00Z"),
            ("19:06:00", true, "2027-01-05T19:06:00Z"),
            ("9:06", true, "2027-01-06T09:06:00Z"),
            ("09:06:00.5 UTC", true, "2027-01-06T09:06:00.5Z"),
            ("09:06+01:00", true, "2027-01-06T08:06:00Z"),
            ("20270106", true, "2027-01-06T00:00:00Z"),
        ] {
            let when = parse_at(text, now).ok();
            let time = if is_past { time_range(when, None).0 } else { time_range(None, when).1 };
            assert_eq!(time, parse_time(meant).ok(), "{text}");
        }
        for unclear in ["25:00:00", "20271306", "2027"] {
            assert!(parse_time(unclear).is_err(), "{unclear}");
        }
    }

    #[test]
    fn two_times_of_day_span_less_than_a_day() {
        let when = |text| parse_at(text, "2027-01-06T10:00:00Z".parse().unwrap()).ok();
        for [since, until, start, end] in [
            ["19:06", "19:10", "2027-01-05 19:06", "2027-01-05 19:10"],
            ["23:00", "01:00", "2027-01-05 23:00", "2027-01-06 01:00"],
            ["23:00", "11:00", "2027-01-05 23:00", "2027-01-06 11:00"],
            ["09:00", "11:00", "2027-01-06 09:00", "2027-01-06 11:00"],
            ["19:06", "2027-01-06 19:10", "2027-01-05 19:06", "2027-01-06 19:10"],
        ] {
            let meant = (parse_time(start).ok(), parse_time(end).ok());
            assert_eq!(time_range(when(since), when(until)), meant, "{since} {until}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_time_is_read_or_refused_with_advice(text in "[-+0-9:TZ .dhmy]{0,24}|\\PC{0,8}") {
            prop_assert!(parse_time(&text).err().is_none_or(|why| why.starts_with("give a time")));
        }
    }
}
