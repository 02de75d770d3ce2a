//! What a trace's plan says of its alerts, and the comparison with a detector's.

use std::collections::BTreeMap;
use std::fmt;

use seine_model::{Alert, Time};
use serde::{Deserialize, Serialize};

/// One rule and subject in the plan. No two have the same pair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Planted {
    /// What the attack is, for people.
    pub campaign: String,
    pub rule: String,
    pub subject: String,
    #[serde(flatten)]
    pub expect: Expect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "expect", rename_all = "snake_case")]
pub enum Expect {
    /// Exactly at the threshold: one alert, at this time.
    Once { time_ns: Time },
    /// Over the threshold: the first alert at this time, and perhaps more in later windows.
    From { time_ns: Time },
    /// A hot key, or an attack that is counted in steps: at least one alert.
    Sometime,
    /// A hot key so slow or short that it may stay under the threshold.
    Maybe,
    /// A decoy, one short of the threshold.
    Never,
}

impl Planted {
    pub fn must_fire(&self) -> bool {
        !matches!(self.expect, Expect::Maybe | Expect::Never)
    }

    pub fn is_decoy(&self) -> bool {
        self.expect == Expect::Never
    }
}

/// How a detector's alerts differ from the plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// How many attacks were raised as planned.
    pub raised: usize,
    /// How many decoys were left alone.
    pub spared: usize,
    pub missed: Vec<Planted>,
    /// Raised at another time or more than once, with the alerts' times.
    pub mistimed: Vec<(Planted, Vec<Time>)>,
    pub decoys_raised: Vec<Planted>,
    /// Rules and subjects that are not in the plan. Benign traffic raises nothing.
    pub unplanned: Vec<(String, String)>,
}

/// Compares the alerts of the built-in rules, at their default settings, with the plan.
pub fn check(planted: &[Planted], alerts: &[Alert]) -> Verdict {
    let mut fired = BTreeMap::<_, Vec<Time>>::new();
    for alert in alerts {
        fired.entry((&alert.rule, &alert.subject)).or_default().push(alert.time);
    }
    let mut verdict = Verdict::default();
    for plant in planted {
        let mut times = fired.remove(&(&plant.rule, &plant.subject)).unwrap_or_default();
        times.sort_unstable();
        match (plant.expect, &times[..]) {
            (Expect::Maybe, _) => {}
            (Expect::Never, []) => verdict.spared += 1,
            (Expect::Never, _) => verdict.decoys_raised.push(plant.clone()),
            (_, []) => verdict.missed.push(plant.clone()),
            (Expect::Sometime, _) => verdict.raised += 1,
            (Expect::Once { time_ns }, &[first]) | (Expect::From { time_ns }, &[first, ..])
                if first == time_ns =>
            {
                verdict.raised += 1;
            }
            _ => verdict.mistimed.push((plant.clone(), times)),
        }
    }
    verdict.unplanned =
        fired.into_keys().map(|(rule, subject)| (rule.clone(), subject.clone())).collect();
    verdict
}

impl Verdict {
    pub fn is_exact(&self) -> bool {
        self.faults().next().is_none()
    }

    fn faults(&self) -> impl Iterator<Item = String> {
        let name =
            |plant: &Planted| format!("{} {} ({})", plant.rule, plant.subject, plant.campaign);
        let missed = self.missed.iter().map(move |plant| format!("missed: {}", name(plant)));
        let mistimed = self.mistimed.iter().map(move |(plant, times)| {
            format!("mistimed: {} at {times:?}, not {:?}", name(plant), plant.expect)
        });
        let decoys = self.decoys_raised.iter().map(move |plant| format!("decoy: {}", name(plant)));
        let unplanned = self.unplanned.iter().map(|(rule, who)| format!("unplanned: {rule} {who}"));
        missed.chain(mistimed).chain(decoys).chain(unplanned)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN_FAULTS: usize = 20;
        let (raised, spared, faults) = (self.raised, self.spared, self.faults().count());
        write!(f, "{raised} attacks raised, {spared} decoys spared, {faults} faults")?;
        self.faults().take(SHOWN_FAULTS).try_for_each(|fault| write!(f, "\n  {fault}"))
    }
}
