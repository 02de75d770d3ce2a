//! Gives a runner what it needs from the log. Nothing is remembered of it.

use std::ops::Range;

use bytes::Bytes;
use seine_replica::Replica;

use super::catalog::Catalog;
use crate::group::state_machine::Rejection;
use crate::message::band::{self, Entry, Need, Start, Supply, Want};
use crate::message::map::{Shape, in_force};
use crate::message::store::{Command, Report, skip_update};
use crate::message::wire::{self, WireError, pack_to_vec};
use crate::stored;

const SHORT_UPDATE_BYTES: usize = 96;

pub(super) type Read<'a> = &'a mut dyn FnMut(u64) -> Result<Bytes, Rejection>;

/// A replay wants thousands of small reports in a row, and no page cache has a log's old entries.
pub(super) fn reader<'a>(
    replica: &'a mut Replica,
    shape: &Shape,
) -> impl FnMut(u64) -> Result<Bytes, Rejection> + use<'a> {
    let bytes = shape.tuning.transfer_piece_bytes as usize;
    move |index| Ok(replica.read_ahead(index, bytes)?)
}

pub(super) struct Customer<'a> {
    pub cells: Range<usize>,
    pub need: &'a Need,
    /// The log is kept for it, and nothing is copied.
    pub is_at_home: bool,
    /// It gets one entry however large, and more only within this.
    pub most_bytes: usize,
}

impl Catalog {
    /// The cells of each band. State of formats 1 to 3 is in one piece.
    pub(super) fn bands(&self) -> Vec<Range<usize>> {
        match self.starts_undivided() {
            true => std::iter::once(0..self.images.len()).collect(),
            false => band::divide(self.images.len()).collect(),
        }
    }

    /// `None` while there is nothing that the runner could go on with.
    pub(super) fn supply(&self, to: Customer, read: Read) -> Result<Option<Supply>, Rejection> {
        let Need { want, applied, last_rules } = to.need;
        let schedule = &self.inputs.schedule;
        let next_rules = match last_rules {
            Some(last) => schedule.range(last..).map(|it| *it.0).find(|from| from > last),
            None => (in_force(schedule, applied.saturating_sub(1)).map(|it| it.0))
                .or(schedule.keys().next().copied()),
        };
        Ok(Some(match (want, next_rules) {
            _ if !self.is_complete() => return Ok(None),
            (Want::Nothing, _) => return Ok(None),
            (Want::Start, _) => Supply::Start(self.start_of(to.cells).into()),
            _ if *applied < self.kept_from => Supply::Gone,
            (_, Some(from)) => Supply::Rules(from, schedule[&from].clone()),
            (Want::Pieces(indexes), _) => self.pieces(indexes, &to, read)?,
            (&Want::Reports { from, until, is_behind }, _) => {
                let (unread_bytes, can_advance) = (self.bytes_from(from), self.reached() > until);
                if can_advance && self.report_from(from).is_none() {
                    // It has read another log, which was lost.
                    Supply::Gone
                } else if is_behind || can_advance || unread_bytes >= to.most_bytes as u64 {
                    self.reports(from, &to, read)?
                } else {
                    return Ok(None);
                }
            }
        }))
    }

    fn start_of(&self, cells: Range<usize>) -> Start {
        let images =
            if self.starts_undivided() { &[None][..] } else { &self.images[cells.clone()] };
        let images = images.iter().cloned().map(|it| it.map(|it| (it.head, it.indexes)));
        let from = self.start();
        #[cfg(feature = "planted-bugs")]
        let from =
            if crate::planted::Bug::SkipBacklog.is_planted() { self.reached() } else { from };
        Start {
            first_cell: cells.start as u16,
            all_cells: self.images.len() as u16,
            images: images.map(Option::unwrap_or_default).collect(),
            from,
            released: self.forwarded(),
            generation: self.inputs.generation,
            first_inputs: self.first_inputs,
            cells_from: self.inputs.cells_from,
            earlier: self.earlier.as_ref().map(|earlier| earlier.snapshot.clone()),
        }
    }

    fn pieces(&self, indexes: &[u64], to: &Customer, read: Read) -> Result<Supply, Rejection> {
        let images = || self.images[to.cells.clone()].iter().flatten();
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        for index in indexes {
            if !to.is_at_home && !images().any(|it| it.indexes.binary_search(index).is_ok()) {
                return Ok(Supply::Gone);
            }
            let (_, piece) = stored::load::<Command>(&read(*index)?)?;
            bytes += piece.len();
            if bytes > to.most_bytes && !pieces.is_empty() {
                break;
            }
            pieces.push(piece);
        }
        Ok(Supply::Pieces(pieces))
    }

    fn reports(&self, mut from: u64, to: &Customer, read: Read) -> Result<Supply, Rejection> {
        let (mut entries, mut bytes, reached) = (Vec::new(), 0, self.reached());
        while let Some(logged) = self.report_from(from) {
            let whole = read(logged.index)?;
            bytes += whole.len();
            if bytes > to.most_bytes && !entries.is_empty() {
                return Ok(Supply::Reports { entries, has_more: true, reached });
            }
            let bytes = match to.is_at_home {
                true => whole,
                false => {
                    let (mut report, bulk) = load_report(&whole)?;
                    report.spans.truncate(logged.spans);
                    cut(report, bulk, &to.cells, self.images.len())?
                }
            };
            entries.push(Entry { index: logged.index, spans: logged.spans, bytes });
            from = logged.index + 1;
        }
        Ok(Supply::Reports { entries, has_more: false, reached })
    }
}

pub(super) fn load_report(entry: &Bytes) -> Result<(Report, Bytes), WireError> {
    match stored::load(entry)? {
        (Command::Report(report), bulk) => Ok((report, bulk)),
        _ => Err(WireError::Malformed),
    }
}

/// The same report with only the updates of some of a store's cells, and no tallies or rules.
pub(super) fn cut(
    mut report: Report,
    mut bulk: Bytes,
    cells: &Range<usize>,
    all_cells: usize,
) -> Result<Bytes, WireError> {
    let mut kept = Vec::with_capacity(bulk.len() / 3);
    for span in &mut report.spans {
        (span.tallies, span.rules) = Default::default();
        for (_, len) in &mut span.inputs {
            let (run, before) = (wire::take(&mut bulk, *len as usize)?, kept.len());
            // Those of formats 1 to 3 are older than any cell that is not at home.
            let mut unread = if report.names_cells { &run[..] } else { &[] };
            while !unread.is_empty() {
                let rest = unread;
                let Some((cell, update)) = skip_update(&mut unread) else {
                    kept.extend_from_slice(rest);
                    break;
                };
                let is_kept = cells.contains(&usize::from(cell).min(all_cells - 1));
                // Cells come at random, so a short update is copied first, and then kept or not with no branch.
                match rest.first_chunk::<SHORT_UPDATE_BYTES>() {
                    Some(short) if update.len() <= short.len() => {
                        let end = kept.len() + usize::from(is_kept) * update.len();
                        kept.extend_from_slice(short);
                        kept.truncate(end);
                    }
                    _ if is_kept => kept.extend_from_slice(update),
                    _ => {}
                }
            }
            *len = (kept.len() - before) as u32;
        }
    }
    let mut entry = pack_to_vec(&Command::Report(report));
    entry.extend_from_slice(&kept);
    Ok(entry.into())
}
