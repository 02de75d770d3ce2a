//! Holds the receipts, the cluster's own counts and the sources' true lengths against each other.

use std::collections::BTreeMap;
use std::fmt::Debug;

use seine_detect::{Reach, Receipt, SourceReceipt};

use crate::Record;

#[derive(Default)]
struct Breaches(Vec<String>);

impl Breaches {
    fn agree<T: PartialEq + Debug>(&mut self, what: &str, receipts: T, (who, theirs): (&str, T)) {
        if receipts != theirs {
            self.0.push(format!("{what}: {receipts:?} by the receipts, {theirs:?} by {who}"));
        }
    }
}

fn total(receipt: &Receipt, part: fn(&SourceReceipt) -> u64) -> u64 {
    receipt.sources.iter().map(part).fold(0, u64::wrapping_add)
}

pub(super) fn applied_once(record: &Record, receipt: &Receipt) -> Vec<String> {
    let (packets, mut breaches) = (&record.status.packets, Breaches::default());
    let (accepted, checksum) = (total(receipt, |s| s.accepted), total(receipt, |s| s.checksum));
    breaches.agree("packets", accepted, ("the journals", packets.accepted));
    breaches.agree("packets", accepted, ("the workers", packets.applied));
    breaches.agree("checksum", checksum, ("the journals", packets.accepted_checksum));
    breaches.agree("checksum", checksum, ("the workers", packets.applied_checksum));
    breaches.0
}

pub(super) fn refusals_agree(record: &Record, receipt: &Receipt) -> Vec<String> {
    let (packets, mut breaches) = (&record.status.packets, Breaches::default());
    let mut by_reason = BTreeMap::<String, u64>::new();
    for source @ SourceReceipt { name, offered, accepted, refused, refusals, .. } in
        &receipt.sources
    {
        let sum = accepted.wrapping_add(*refused);
        breaches.agree(&format!("{name}, offered"), *offered, ("accepted + refused", sum));
        let (mut listed, mut last) = (0, 0);
        for range in refusals {
            if range.first <= last || range.last < range.first || range.last > *offered {
                let (first, last) = (range.first, range.last);
                breaches.0.push(format!("{name}: the range {first}-{last} is out of place"));
                continue;
            }
            let frames = range.count();
            (listed, last) = (listed + frames, range.last);
            *by_reason.entry(range.reason.to_string()).or_default() += frames;
        }
        breaches.agree(&format!("{name}, refused"), *refused, ("their ranges", listed));
        // The reference trusts these, so they could hide any scan.
        let is_blind = source.blind_spots.iter().any(|spot| spot.reach != Reach::Handshakes);
        if is_blind && *refused == 0 && source.blind_spans.is_empty() {
            breaches.0.push(format!("{name}: it has blind spots, and has lost no frame"));
        }
        let status = record.status.sources.iter().find(|known| known.name == *name);
        let counts = status.map_or((0, 0), |known| (known.accepted, known.refused));
        let what = format!("{name}, accepted and refused");
        breaches.agree(&what, (*accepted, *refused), ("the status", counts));
        let mut writers = record.receipts.iter().flat_map(|receipt| &receipt.sources);
        if writers.any(|earlier| earlier.name == *name && !is_start_of(earlier, source)) {
            breaches.0.push(format!("{name}: two receipts disagree on which frames were refused"));
        }
    }
    for read in record.summary.iter().flat_map(|summary| &summary.sources) {
        let source = receipt.sources.iter().find(|source| source.name == read.name);
        let counts = source.map_or((0, 0), |source| (source.offered, source.refused));
        let what = format!("{}, offered and refused", read.name);
        breaches.agree(&what, counts, ("the reference", (read.frames, read.refused)));
    }
    breaches.agree("offered", total(receipt, |s| s.offered), ("the status", packets.offered));
    breaches.agree("refused", total(receipt, |s| s.refused), ("the status", packets.refused));
    breaches.agree("reasons", &by_reason, ("the status", &packets.refused_by_reason));
    breaches.0
}

/// What one writer was told must still hold when another has gone on.
fn is_start_of(earlier: &SourceReceipt, whole: &SourceReceipt) -> bool {
    let ranges = |source: &SourceReceipt| -> Vec<_> {
        let begun = source.refusals.iter().filter(|range| range.first <= earlier.offered);
        begun.map(|range| (range.first, range.last.min(earlier.offered), range.reason)).collect()
    };
    ranges(earlier) == ranges(whole)
}
