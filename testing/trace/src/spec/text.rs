//! A spec's text form and its limits.

use std::fmt;
use std::str::FromStr;

use seine_model::SECOND;

use super::{Attacks, Encap, Load, Spec};
use crate::attacks;
use crate::calendar::MAX_TAPS;
use crate::traffic::{held, scanners};

/// Keeps a millisecond of packets in memory.
const MAX_RATE: u64 = 200_000_000;
const MAX_LOOKALIKES: u64 = 1_000_000;
const MAX_SECONDS: f64 = 1e6;
/// Keeps the trace's end within a pcap's 32-bit seconds.
const MAX_START: u64 = 4_000_000_000;
/// What `today` stands for.
const TODAY: &str = "carrier,ipv6=33%,quic=37%,postquantum=50%,scanners=30k";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpecError {
    #[error("unknown trace setting `{0}`; the settings are {keys}, today", keys = KEYS.join(", "))]
    UnknownKey(String),
    #[error("`{key}={value}` in a trace: expected {expected}")]
    BadValue { key: String, value: String, expected: String },
    #[error("in a trace, {0}")]
    OutOfRange(&'static str),
}

trait Value: Sized {
    /// The error says what was expected.
    fn read(text: &str) -> Result<Self, String>;
    fn show(&self) -> String;
}

impl Value for u64 {
    fn read(text: &str) -> Result<Self, String> {
        let scaled = || {
            [('k', 1e3), ('M', 1e6), ('G', 1e9)].into_iter().find_map(|(suffix, scale)| {
                let number = f64::read(text.strip_suffix(suffix)?).ok()?;
                Some((number * scale).round() as u64)
            })
        };
        text.parse().ok().or_else(scaled).ok_or("a count such as 500, 20k or 2.5M".into())
    }

    fn show(&self) -> String {
        match *self {
            count @ 1..=MAX_RATE if count % 1_000_000 == 0 => format!("{}M", count / 1_000_000),
            count @ 1..=MAX_RATE if count % 1_000 == 0 => format!("{}k", count / 1_000),
            count => count.to_string(),
        }
    }
}

impl Value for f64 {
    fn read(text: &str) -> Result<Self, String> {
        let (digits, divisor) = text.strip_suffix('%').map_or((text, 1.0), |text| (text, 100.0));
        match digits.parse::<f64>() {
            Ok(number) if number.is_finite() && number >= 0.0 => Ok(number / divisor),
            _ => Err("a number such as 2, 0.15 or 15%".into()),
        }
    }

    fn show(&self) -> String {
        self.to_string()
    }
}

impl Value for u16 {
    fn read(text: &str) -> Result<Self, String> {
        text.parse().map_err(|_| "a small whole number".into())
    }

    fn show(&self) -> String {
        self.to_string()
    }
}

impl Value for bool {
    fn read(text: &str) -> Result<Self, String> {
        (if text.is_empty() { Ok(true) } else { text.parse() }).map_err(|_| "true or false".into())
    }

    fn show(&self) -> String {
        self.to_string()
    }
}

impl<T: Value> Value for Option<T> {
    fn read(text: &str) -> Result<Self, String> {
        T::read(text).map(Some)
    }

    fn show(&self) -> String {
        self.as_ref().map(T::show).unwrap_or_default()
    }
}

/// A value that is one of a few words: its variants' names in lower case.
macro_rules! words {
    ($kind:ident: $($variant:ident)*) => {
        impl Value for $kind {
            fn read(text: &str) -> Result<Self, String> {
                let all = [$(Self::$variant),*];
                let found = all.into_iter().find(|word| word.show() == text);
                found.ok_or_else(|| format!("one of {}", all.map(|word| word.show()).join(", ")))
            }

            fn show(&self) -> String {
                format!("{self:?}").to_lowercase()
            }
        }
    };
}

words!(Load: Steady Day Step Burst);
words!(Attacks: None Light Full All);
words!(Encap: None Vlan Qinq Mpls Pppoe Ipip Gre Erspan Vxlan Geneve Gtpu Mixed);

macro_rules! keys {
    ($($key:ident)*) => {
        const KEYS: &[&str] = &[$(stringify!($key)),*];

        impl Spec {
            fn set(&mut self, key: &str, value: &str) -> Result<(), SpecError> {
                let bad = |expected| {
                    SpecError::BadValue { key: key.into(), value: value.into(), expected }
                };
                match key {
                    $(stringify!($key) => self.$key = Value::read(value).map_err(bad)?,)*
                    _ => return Err(SpecError::UnknownKey(key.into())),
                }
                Ok(())
            }

            fn values(&self) -> Vec<String> {
                vec![$(self.$key.show()),*]
            }
        }
    };
}

keys!(seed rate seconds taps tap start flows lookalikes read ipv6 asymmetric uneven load surge
    attacks waves alerts scan hammer flood flood_from flood_until elephant pair tiny cut encap
    carrier midstream quic postquantum sealed scanners infected);

/// The first keys are shown even where they have their defaults.
const ALWAYS_SHOWN: usize = 4;

impl Spec {
    /// This spec, if a trace can be made of it.
    pub fn checked(self) -> Result<Self, SpecError> {
        let require = |holds: bool, what| holds.then_some(()).ok_or(SpecError::OutOfRange(what));
        let shares =
            [self.read, self.ipv6, self.asymmetric, self.postquantum, self.quic.unwrap_or(0.0)];
        let rates = [self.rate, self.scan, self.hammer, self.flood, self.elephant];
        require(self.rate > 0, "rate must be at least 1")?;
        require(rates.iter().all(|&rate| rate <= MAX_RATE), "no rate may be over 200M")?;
        require(self.lookalikes <= Some(MAX_LOOKALIKES), "lookalikes must be at most 1M")?;
        require(self.seconds > 0.0 && self.seconds <= MAX_SECONDS, "seconds must be in (0, 1e6]")?;
        require(self.carrier || !self.midstream, "midstream needs carrier")?;
        require(self.carrier || self.quic.is_none(), "quic needs carrier")?;
        require(self.scanners <= scanners::MOST, "scanners must be at most 524k")?;
        require(!self.infected || self.seconds >= 10.0, "infected needs at least seconds=10")?;
        require(self.waves > 0, "waves must be at least 1 s apart")?;
        require(self.start <= MAX_START, "start must be in Unix seconds, at most 4G")?;
        require((1..=MAX_TAPS).contains(&self.taps), "taps must be from 1 to 1024")?;
        require(self.tap.is_none_or(|tap| tap < self.taps), "tap must be less than taps")?;
        require(
            shares.iter().all(|share| (0.0..=1.0).contains(share)),
            "read, ipv6, asymmetric, quic and postquantum are shares: at most 1, or 100%",
        )?;
        require((0.0..=0.9).contains(&self.uneven), "uneven must be at most 90%")?;
        require((0.0..=0.9).contains(&self.pair), "pair must be at most 90%")?;
        require((0.01..=100.0).contains(&self.surge), "surge must be from 0.01 to 100")?;
        require(
            self.warm_up() <= held::LONGEST_SILENCE,
            "flows must be at most 140 times rate, or they would time out",
        )?;
        require(
            self.attacks == Attacks::None || self.duration() >= SECOND,
            "attacks need at least seconds=1; or set attacks=none",
        )?;
        require(
            attacks::fits(&self),
            "there are addresses for a million campaigns: lower alerts or seconds",
        )?;
        Ok(self)
    }
}

impl FromStr for Spec {
    type Err = SpecError;

    fn from_str(text: &str) -> Result<Self, SpecError> {
        let mut spec = Self::default();
        let settings = text.split(',').map(str::trim).filter(|setting| !setting.is_empty());
        // Whatever is set beside `today` wins, wherever it stands.
        let (today, others): (Vec<_>, Vec<_>) = settings.partition(|&setting| setting == "today");
        for setting in today.into_iter().flat_map(|_| TODAY.split(',')).chain(others) {
            let (key, value) = setting.split_once('=').unwrap_or((setting, ""));
            spec.set(key, value)?;
        }
        spec.checked()
    }
}

impl fmt::Display for Spec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (values, defaults) = (self.values(), Self::default().values());
        let settings: Vec<_> = (0..KEYS.len())
            .filter(|&at| at < ALWAYS_SHOWN || values[at] != defaults[at])
            .map(|at| format!("{}={}", KEYS[at], values[at]))
            .collect();
        f.write_str(&settings.join(","))
    }
}

impl TryFrom<String> for Spec {
    type Error = SpecError;

    fn try_from(text: String) -> Result<Self, SpecError> {
        text.parse()
    }
}

impl From<Spec> for String {
    fn from(spec: Spec) -> Self {
        spec.to_string()
    }
}
