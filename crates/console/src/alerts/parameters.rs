//! A filter's parts, as people write them.

use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Span, Timestamp};
use seine_cluster::Filter;
use seine_model::Time;

pub(crate) fn set_parameter(filter: &mut Filter, name: &str, value: &str) -> Result<(), String> {
    match name {
        "rule" => filter.rules.extend(value.split(',').map(String::from)),
        "subject" if filter.subject != Default::default() => return Err("give it once".into()),
        "subject" => filter.subject = value.parse()?,
        "severity" => filter.severity = Some(value.parse().or(Err("give 1, 2 or 3"))?),
        "since" => filter.since = Some(parse_start(value)?),
        "until" => filter.until = Some(parse_time(value)?),
        _ => return Err("no such parameter".into()),
    }
    Ok(())
}

/// RFC 3339, a date or a time in UTC, Unix seconds, or a time ago such as `15m`.
pub fn parse_time(text: &str) -> Result<Time, String> {
    parse_at(text, Timestamp::now(), false)
}

/// The same for the start of a search, where a time of day that is still to come is yesterday's.
pub fn parse_start(text: &str) -> Result<Time, String> {
    parse_at(text, Timestamp::now(), true)
}

fn parse_at(text: &str, now: Timestamp, is_past: bool) -> Result<Time, String> {
    let text = text.trim().trim_matches(['"', '\'']);
    let local = text.strip_suffix("UTC").or(text.strip_suffix('Z')).unwrap_or(text).trim_end();
    let today = now.to_zoned(TimeZone::UTC);
    let in_utc = |time| TimeZone::UTC.to_timestamp(time).ok();
    let civil = |text: &str| in_utc(text.parse::<DateTime>().ok()?);
    let of_day = || {
        let padded = if local.find(':')? == 1 { format!("0{local}") } else { local.into() };
        let dated = format!("{}T{padded}", today.date());
        let time = dated.parse().ok().or_else(|| civil(&dated))?;
        time.checked_sub(SignedDuration::from_hours(if is_past && time > now { 24 } else { 0 }))
            .ok()
    };
    let ago = || {
        let span = text.parse::<Span>().ok().filter(|_| !text.contains(':'))?;
        Some(today.checked_sub(span.abs()).ok()?.timestamp())
    };
    let time = match (text.parse::<i64>(), text.len()) {
        // A year, or a time of day.
        (Ok(0..), 4) => None,
        (Ok(0..), 8) => civil(text),
        (Ok(0..), 12 | 14) => civil(&format!("{}T{}", &text[..8], &text[8..])),
        (Ok(seconds), _) => Timestamp::from_second(seconds).ok(),
        _ => text.parse().ok().or_else(|| civil(local)).or_else(of_day).or_else(ago),
    };
    let time = time.ok_or("give a time such as 2027-01-04T12:00:00Z, 2027-01-04, 12:00 or 15m")?;
    Ok(time.as_nanosecond().clamp(0, Time::MAX.into()) as Time)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use seine_model::SECOND;

    use super::*;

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
        assert!(parse_time("2d").unwrap() < parse_time("15m").unwrap());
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
            assert_eq!(parse_at(text, now, is_past), parse_time(meant), "{text}");
        }
        for unclear in ["25:00:00", "20271306", "2027"] {
            assert!(parse_time(unclear).is_err(), "{unclear}");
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
