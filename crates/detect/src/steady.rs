//! Most packets only keep an open flow alive. Where a span has nothing else for a flow, their
//! order cannot matter, so they are applied run by run and never merged.

use seine_flow::{Config, Flows};
use seine_model::{Packet, Time};

use crate::lane::{Reader, Run};

/// Few flows then share a bit with an unsteady one, which only costs them the short cut.
const BITS_PER_RUN: usize = 32;

/// The flows and address pairs whose packets must be merged, each as one bit of a hash.
#[derive(Default)]
pub(crate) struct Unsteady {
    words: Vec<u64>,
}

impl Unsteady {
    /// Applies the runs of steady flows, and takes them out of the readers, which hold all the
    /// packets before `end`.
    #[inline(never)]
    pub fn settle(
        &mut self,
        readers: &mut [Reader],
        flows: &mut Flows,
        config: &Config,
        end: Time,
    ) {
        let runs: usize = readers.iter_mut().map(|reader| reader.runs().len()).sum();
        self.words.clear();
        self.words.resize((runs * BITS_PER_RUN / 64).next_power_of_two(), 0);
        let mut has_fragments = false;
        for reader in &mut *readers {
            for run @ Run { record, hint, .. } in &*reader.runs() {
                let (packet, span) = (&record.packet, record.packet.stamp.time..end);
                let is_steady = record.plain.is_some()
                    && !self.has(hint.bits())
                    && flows.is_steady(config, (packet, *hint), run.goes_both_ways(), span);
                self.mark(hint.bits(), !is_steady);
                // A fragment does not show its ports, so it may belong to any flow of its pair.
                if packet.fragment.is_some() {
                    self.mark(pair_bits(packet), true);
                    has_fragments = true;
                }
            }
        }
        for reader in readers {
            for Run { record, hint, last_time, settled, .. } in reader.runs() {
                let packet = &record.packet;
                *settled = !(self.has(hint.bits()) || has_fragments && self.has(pair_bits(packet)));
                if *settled {
                    flows.keep_alive(config, (packet, *hint), *last_time);
                }
            }
            reader.skip_settled();
        }
    }

    #[inline(always)]
    fn word(&self, bits: u64) -> usize {
        (bits / 64) as usize & (self.words.len() - 1)
    }

    #[inline(always)]
    fn has(&self, bits: u64) -> bool {
        self.words[self.word(bits)] >> (bits % 64) & 1 != 0
    }

    #[inline(always)]
    fn mark(&mut self, bits: u64, unsteady: bool) {
        let word = self.word(bits);
        self.words[word] |= u64::from(unsteady) << (bits % 64);
    }
}

fn pair_bits(packet: &Packet) -> u64 {
    (packet.src.0 ^ packet.dst.0) as u64
}
