//! The flow history has each of the reference's records once.

use std::collections::BTreeMap;

use super::Promise;
use crate::record::Flows;

pub fn stored_once(Flows { stored, reference }: &Flows) -> Promise {
    let mut surplus = BTreeMap::<&str, i64>::new();
    stored.lines().for_each(|line| *surplus.entry(line).or_default() += 1);
    reference.lines().for_each(|line| *surplus.entry(line).or_default() -= 1);
    let breach = |(what, sign)| {
        let mut odd = surplus.iter().filter(|(_, count)| count.signum() == sign).peekable();
        let first = odd.peek()?.0;
        Some(format!("{} {what}, such as {first}", odd.map(|(_, count)| count.abs()).sum::<i64>()))
    };
    Promise {
        promise: "Each flow's record is stored once",
        evidence: Some(format!("{} records of the reference", reference.lines().count())),
        breaches: [("missing", -1), ("extra", 1)].into_iter().filter_map(breach).collect(),
    }
}

#[test]
fn a_missing_or_doubled_record_is_a_breach_and_another_order_is_none() {
    let breaches = |stored: &str| {
        stored_once(&Flows { stored: stored.into(), reference: "a\nb\n".into() }).breaches
    };
    assert_eq!(breaches("b\na\n"), [""; 0]);
    assert_eq!(breaches("a\na\n"), ["1 missing, such as b", "1 extra, such as a"]);
}
