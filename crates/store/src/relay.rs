//! A keyed partition's leader passes the scout's reports on to its bands, and their output to central.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seine_model::{GOLDEN_RATIO, Time};

use super::bands::Intake;
use super::keyed::{Held, pack_updates};
use super::scout::read_report;
use super::supply::cut;
use crate::group::state_machine::{Context, LeaderTag};
use crate::message::band::{Orders, Results};
use crate::message::map::GroupId;
use crate::message::scout::{REMIND_EVERY, ScoutId, ScoutReport};
use crate::message::store::{Command, Report, Span, Tally, start_of};
use crate::message::wire::{WireError, pack};

struct Lane {
    cells: Range<usize>,
    is_copied: bool,
    /// Until the band's runner has them, with the number of the one before the first.
    reports: VecDeque<Bytes>,
    before: u64,
    bytes: usize,
    intake: Intake,
}

pub(super) struct Relay {
    pub id: ScoutId,
    lanes: Vec<Lane>,
    /// By shard.
    tallies: Vec<Tally>,
    held: Held,
    /// The time that was last passed on, and when to do that again.
    sent: (Time, Duration),
}

impl Relay {
    pub fn new<'a>(
        id: ScoutId,
        bands: impl Iterator<Item = &'a Range<usize>>,
        context: &Context,
    ) -> Self {
        // So that a runner's count of another leader's reports confirms none of these.
        let nonce = context.run.wrapping_add(context.now.uptime.as_nanos() as u64);
        let lane = |cells: &Range<usize>| Lane {
            cells: cells.clone(),
            is_copied: false,
            reports: VecDeque::new(),
            before: nonce.wrapping_mul(GOLDEN_RATIO) >> 8,
            bytes: 0,
            intake: Intake::default(),
        };
        Self {
            id,
            lanes: bands.map(lane).collect(),
            tallies: vec![Tally::default(); context.view.map.shape.shards.into()],
            held: Held::new(),
            sent: Default::default(),
        }
    }

    pub fn bands(&self) -> usize {
        self.lanes.len()
    }

    /// Whether every band is ready for another report.
    pub fn has_room(&self, most_bytes: usize) -> bool {
        self.lanes.iter().all(|lane| lane.is_copied && lane.bytes < most_bytes)
    }

    pub fn take(&mut self, command: &Bytes) -> Result<(), WireError> {
        let (report, bulk) = read_report(command)?;
        let mut inputs = report.spans.iter().flat_map(|span| &span.inputs);
        if inputs.any(|(input, _)| usize::from(*input) >= self.tallies.len()) {
            return Err(WireError::Malformed);
        }
        for (input, tally) in report.spans.iter().flat_map(|span| &span.tallies) {
            *self.tallies.get_mut(usize::from(*input)).ok_or(WireError::Malformed)? = *tally;
        }
        let all_cells = self.lanes.last().map_or(0, |lane| lane.cells.end);
        for lane in &mut self.lanes {
            let own = cut(Report::new(report.spans.clone()), bulk.clone(), &lane.cells, all_cells)?;
            lane.bytes += own.len();
            lane.reports.push_back(own);
        }
        Ok(())
    }

    /// From the band's owner.
    pub fn hear(&mut self, band: usize, results: &mut Results) -> Result<(), WireError> {
        let (lane, heard) = (&mut self.lanes[band], results.orders);
        results.scout.take_if(|_| heard.scout.is_none_or(|(id, _)| id != self.id));
        lane.is_copied = results.scout.is_some();
        let confirmed = heard.scout_reports.wrapping_sub(lane.before);
        if confirmed <= lane.reports.len() as u64 {
            lane.bytes -=
                lane.reports.drain(..confirmed as usize).map(|it| it.len()).sum::<usize>();
            lane.before += confirmed;
        }
        let Some(output) = &mut results.scout else { return Ok(()) };
        // An earlier leader has had the rest.
        lane.intake.taken = lane.intake.taken.max(output.range.start);
        lane.intake.take(output, &mut self.held)
    }

    /// Adds to the orders for the band's owner. Returns its next reports: the first if there is
    /// `room` for any, and more within that.
    pub fn order(&self, band: usize, orders: &mut Orders, room: Option<usize>) -> Vec<Bytes> {
        let (lane, mut reports, mut bytes) = (&self.lanes[band], Vec::new(), 0);
        for report in &lane.reports {
            bytes += report.len();
            if room.is_none_or(|room| bytes > room && !reports.is_empty()) {
                break;
            }
            reports.push(report.clone());
        }
        orders.scout = Some((self.id, lane.intake.taken));
        orders.scout_reports = lane.before + reports.len() as u64;
        reports
    }

    pub fn report(&mut self, partition: u16, context: &mut Context) -> Duration {
        let times = self.lanes.iter().map(|lane| lane.intake.taken.moment.time);
        let (to, now) = (times.min().unwrap_or(0), context.now.uptime);
        if context.is_running(LeaderTag::Scout) || to == 0 {
            return Duration::MAX;
        } else if to == self.sent.0 && now < self.sent.1 {
            return self.sent.1;
        }
        let from = self.held.iter().map(|(order, _)| order.moment.time).fold(to, Time::min);
        let most = context.view.map.shape.tuning.message_bytes();
        let (updates, cut) = pack_updates(&mut self.held, (from, start_of(from), to), most);
        let bands = self.lanes.iter().filter_map(|lane| lane.intake.tally);
        let tallies = vec![(partition, self.tallies.iter().copied().chain(bands).sum())];
        let inputs = vec![(partition, updates.len() as u32)];
        let span = Span { from, to, inputs, tallies, ..Span::default() };
        let span = cut.into_iter().fold(span, Span::cut_at);
        self.held.retain(|(order, _)| *order >= span.end());
        self.sent = (span.to, now + REMIND_EVERY);
        let command = [pack(&Command::Report(Report::new(vec![span]))), updates.into()];
        let query = ScoutReport::pack(self.id, &command);
        context.calls.query(GroupId::Central, query, LeaderTag::Scout);
        Duration::MAX
    }
}
