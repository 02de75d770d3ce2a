//! A filter's parts, as people write them.

use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use seine_cluster::Filter;
use seine_model::Time;

pub(crate) fn set_parameter(filter: &mut Filter, name: &str, value: &str) -> Result<(), String> {
    match name {
        "rule" => filter.rules.extend(value.split(',').map(String::from)),
        "subject" if filter.subject != Default::default() => return Err("give it once".into()),
        "subject" => filter.subject = value.parse()?,
        "severity" => filter.severity = Some(value.parse().or(Err("give 1, 2 or 3"))?),
        "since" => filter.since = Some(parse_time(value)?),
        "until" => filter.until = Some(parse_time(value)?),
        _ => return Err("no such parameter".into()),
    }
    Ok(())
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
