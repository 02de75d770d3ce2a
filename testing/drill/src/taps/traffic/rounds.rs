//! Traffic whose verdicts take both taps, at any exact rate.
//!
//! In each round a new scanner tries some hosts through both taps in turn, so that neither alone
//! shows enough. Then a new monitor connects to as many hosts, through one tap, and their answers
//! pass the other. So it looks like a scanner if those are lost or a second late.

use super::packet::{self, TCP};
use super::{Due, SECOND};

/// A few more than `address_scan` takes.
const HOSTS: u64 = 30;
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;

/// Whether an alert's rule and subject name a monitor as a scanner.
pub fn is_monitor(subject: &str) -> bool {
    subject.contains("address_scan") && subject.contains("\"127.") && subject.contains(".10 22\"")
}

/// Whether they name the scanner of a round.
pub fn is_brief_scanner(subject: &str) -> bool {
    subject.contains("address_scan") && subject.contains("\"127.") && subject.contains(".66 445\"")
}

pub struct Rounds {
    rate: u64,
    frames: u64,
}

impl Rounds {
    pub fn new(rate: u64) -> Self {
        Self { rate, frames: 0 }
    }

    pub fn fill(&mut self, due: &mut Due) {
        let (round, step) = (self.frames / (4 * HOSTS), self.frames % (4 * HOSTS));
        due.at_ns = self.frames * SECOND / self.rate;
        self.frames += 1;
        // Each client has a subnet of its own.
        let client = |host| ([127, (round >> 8) as u8, round as u8, host], 40_000);
        let server = |nth: u64, port| ([127, 255, round as u8, 100 + nth as u8], port);
        let (tap, ends, flags) = match step.checked_sub(HOSTS).map(|step| (step / 3, step % 3)) {
            None => (step, [client(66), server(step, 445)], SYN),
            Some((host, 0)) => (round, [client(10), server(host, 22)], SYN),
            Some((host, 1)) => (round + 1, [server(host, 22), client(10)], SYN | ACK),
            Some((host, _)) => (round, [client(10), server(host, 22)], ACK),
        };
        due.tap = tap as usize % 2;
        let (seq, ack) =
            (if flags & SYN != 0 { 1 } else { 2 }, if flags & ACK != 0 { 2 } else { 0 });
        let rest = [0, 0, 0, seq, 0, 0, 0, ack, 0x50, flags, 0xfa, 0xf0, 0, 0, 0, 0];
        packet::write(&mut due.bytes, TCP, ends, &rest);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use seine_capture::{Frame, Frames, Next, ReadError, link};
    use seine_detect::{Detector, Options, Reference};
    use seine_rules::RuleSet;

    use super::*;

    /// One tap's frames of the first round, by a clock that is so far ahead.
    struct Tap {
        rounds: Rounds,
        due: Due,
        tap: usize,
        ahead_ns: u64,
    }

    impl Frames for Tap {
        fn next(&mut self) -> Result<Next<'_>, ReadError> {
            while self.rounds.frames < 4 * HOSTS {
                self.rounds.fill(&mut self.due);
                if self.due.tap == self.tap {
                    let (time, data) = (SECOND + self.due.at_ns + self.ahead_ns, &self.due.bytes);
                    let (link, wire_len) = (link::ETHERNET, data.len() as u32);
                    return Ok(Next::Frame(Frame { time, link, data, wire_len, next_time: None }));
                }
            }
            Ok(Next::End)
        }
    }

    /// The clients that the built-in rules accuse, given each tap and its clock's error.
    fn accused(taps: &[(usize, u64)]) -> Vec<String> {
        let sources = taps.iter().map(|&(tap, ahead_ns)| {
            let frames = Tap { rounds: Rounds::new(400), due: Due::default(), tap, ahead_ns };
            (tap.to_string(), Box::new(frames) as Box<dyn Frames>)
        });
        let options = Options::new(Arc::new(Detector::compile(&RuleSet::builtin()).unwrap()));
        let mut subjects = Vec::new();
        Reference::run(sources.collect(), options, |alert| subjects.push(alert.subject));
        subjects.sort();
        subjects
    }

    #[test]
    fn only_both_taps_in_step_give_the_right_verdicts() {
        let (monitor, scanner) = ("127.0.0.10 22", "127.0.0.66 445");
        assert_eq!(accused(&[(0, 0), (1, 0)]), [scanner]);
        assert_eq!(accused(&[(0, SECOND / 50), (1, 0)]), [scanner]);
        assert_eq!(accused(&[(0, 0)]), [monitor]);
        assert_eq!(accused(&[(0, 0), (1, 2 * SECOND)]), [monitor, scanner]);
    }
}
