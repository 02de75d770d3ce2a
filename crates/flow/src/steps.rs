//! The results of [`Life::packet`], kept for the states and packets that traffic has shown. A look-up
//! takes the place of a dozen branches that no processor foresees.

use std::hint::select_unpredictable;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use seine_model::{GOLDEN_RATIO, Series, mark, proto};

use crate::Config;
use crate::key::Side;
use crate::life::{Input, Life};

const PAIRS: usize = 1 << 11;

/// The protocols that [`Life`] tells apart, after one for all others.
const PROTOS: [u8; 6] = [0, proto::TCP, proto::UDP, proto::ICMP, proto::ICMPV6, proto::SCTP];

/// By protocol, its place among those in a [`Case`].
const NUMBERS: &[u32; 256] = &{
    let (mut numbers, mut at) = ([0; 256], 0);
    while at < PROTOS.len() {
        numbers[PROTOS[at] as usize] = (at as u32) << Case::PROTO_AT;
        at += 1;
    }
    numbers
};

/// A flow's state and an [`Input`], in one word.
#[derive(Clone, Copy, Default)]
pub struct Case(u32);

impl Case {
    const MARKS: u16 = mark::FLAGS | mark::SENDERS | mark::DATA;
    const MARKS_AT: u32 = 16;
    const PROTO_AT: u32 = 27;
    const PORT_ORDER_AT: u32 = 30;

    /// What all packets of a series share.
    #[inline(always)]
    pub fn of_series(series: &Series) -> Self {
        Self(
            NUMBERS[usize::from(series.proto)]
                | u32::from(series.port_order) << Self::PORT_ORDER_AT,
        )
    }

    /// Then it has a sender, so it is never 0, as an unused entry's is.
    #[inline(always)]
    pub fn of_packet(self, marks: u16) -> Self {
        Self(self.0 | u32::from(marks & Self::MARKS) << Self::MARKS_AT)
    }

    /// Takes the state that it lacks.
    #[inline(always)]
    pub fn with(self, state: u16) -> Self {
        Self(self.0 | u32::from(state))
    }

    pub fn with_other(self, state: u16) -> Self {
        Self(self.0 ^ u32::from(self.state())).with(state)
    }

    #[inline(always)]
    pub fn state(self) -> u16 {
        self.0 as u16
    }

    /// For one of the protocols that it tells apart.
    #[inline(always)]
    pub fn is_of(self, proto: u8) -> bool {
        self.0 & 7 << Self::PROTO_AT == NUMBERS[usize::from(proto)]
    }

    #[inline(always)]
    pub fn input(self) -> Input {
        let marks = (self.0 >> Self::MARKS_AT) as u16;
        let sender = Side::high_if(marks & mark::FROM_HIGH != 0);
        Input {
            proto: PROTOS[(self.0 >> Self::PROTO_AT & 7) as usize],
            flags: marks as u8,
            has_data: marks & mark::DATA != 0,
            sender,
            by_port: [Side::High, sender, Side::Low][(self.0 >> Self::PORT_ORDER_AT) as usize],
        }
    }
}

/// An entry is a case, the next state and the effects. All threads share them: each is right by
/// itself, whoever wrote it last.
pub struct Steps(Box<[[AtomicU64; 2]; PAIRS]>);

impl Default for Steps {
    fn default() -> Self {
        Self(Box::new([const { [const { AtomicU64::new(0) }; 2] }; PAIRS]))
    }
}

impl std::fmt::Debug for Steps {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Steps").finish_non_exhaustive()
    }
}

impl Config {
    /// The next state, and the effects.
    #[inline(always)]
    pub(crate) fn step(&self, case: Case) -> (u16, u16) {
        let at = u64::from(case.0).wrapping_mul(GOLDEN_RATIO) >> (u64::BITS - PAIRS.ilog2());
        let pair = &self.steps.0[at as usize];
        let [newer, older] = pair.each_ref().map(|entry| entry.load(Relaxed));
        let mut entry = select_unpredictable(newer as u32 == case.0, newer, older);
        if entry as u32 != case.0 {
            entry = self.work_out(case);
            pair[1].store(newer, Relaxed);
            pair[0].store(entry, Relaxed);
        }
        ((entry >> 32) as u16, (entry >> 48) as u16)
    }

    #[cold]
    fn work_out(&self, case: Case) -> u64 {
        let mut life = Life::new(self, case.state(), case.input().proto, |_, _, _| {});
        life.packet(case.input());
        u64::from(life.effects) << 48 | u64::from(life.flow.state) << 32 | u64::from(case.0)
    }
}

#[test]
fn a_kept_step_is_the_one_that_life_takes() {
    let events = seine_model::EventKind::ALL.iter().copied().collect();
    let config = Config::new(&seine_model::Needs { events, ..Default::default() }).unwrap();
    let rng = &mut fastrand::Rng::with_seed(1);
    for round in 0..200_000 {
        // Each case comes again, some after they have been pushed out.
        if round % 5000 == 0 {
            rng.seed(round / 20_000);
        }
        let (state, proto, flags) =
            (rng.u16(..), [1, 6, 6, 6, 17, 50, 58, 132][rng.usize(..8)], rng.u8(..));
        let (has_data, sender, [low, high]) =
            (rng.bool(), Side::high_if(rng.bool()), [rng.u32(..3), 1]);
        let by_port = if low == high { sender } else { Side::high_if(low < high) };
        let input = Input { proto, flags, has_data, sender, by_port };
        let mut life = Life::new(&config, state, proto, |_, _, _| {});
        life.packet(input);
        let marks =
            u16::from(flags) | mark::FROM_LOW << sender as u8 | (u16::from(has_data) * mark::DATA);
        let case = Case::of_series(&Series::new(0, false, high << 16 | low, proto))
            .of_packet(marks)
            .with(state);
        assert_eq!(config.step(case), (life.flow.state, life.effects), "{input:?}");
    }
}
