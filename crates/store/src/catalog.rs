//! What every replica knows of a store: how far each input has reported, and which entries of the log
//! the rule state can be built from. Keeping it costs nothing for an update.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use seine_model::{Order, Time};
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

use super::cell::{Tier, compile};
use super::earlier::Earlier;
use crate::group::state_machine::Rejection;
use crate::message::band::BANDS;
use crate::message::layout::Generation;
use crate::message::map::{Pressure, in_force};
use crate::message::store::{
    Command, Copied, ImageHead, ImagePiece, Report, Skipped, Span, Tally, start_of,
};
use crate::message::wire::{WireError, pack};
use crate::stored;

/// Bytes of reports for each byte of image. More would write less, and make a takeover replay more.
/// Images are compressed to about half, so this is as much as their state.
const REPORTS_PER_IMAGE: u64 = 2;
/// A replay is long if its reports are more than so many transfer pieces, and more than one band's images.
const SHORT_REPLAY_PIECES: u64 = 32;
/// It is also long with so much text of rules that are no longer in force.
const MOST_EARLIER_RULES_BYTES: u64 = 2 << 20;
/// What a report costs in the log beyond its updates, for each input that it names.
const INPUT_BYTES: u64 = 32;

pub type Schedule = BTreeMap<Time, Arc<RuleSet>>;

/// The part that a snapshot holds.
#[derive(Default, Serialize, Deserialize)]
pub struct Inputs {
    /// Each input has reported all before its frontier.
    pub frontiers: Vec<Time>,
    pub tallies: Vec<Tally>,
    pub schedule: Schedule,
    /// By any input. A shard forgets it when it moves, so it is kept here.
    pub skipped: Skipped,
    /// Updates before this time may be of an earlier format, which names no cell.
    pub cells_from: Time,
    /// The end of the last instant in which a span was cut. It can lie beyond every frontier.
    #[serde(default)]
    pub cut_until: Time,
    /// That of the partitions which report to the central one, unless it is the first.
    #[serde(default)]
    pub generation: Option<Generation>,
    /// Those that have yet to report after a reshape. An input's first span says where it begins,
    /// and has its tally and the rules in force there.
    #[serde(default)]
    pub unheard: BTreeSet<u16>,
}

#[derive(Clone, Copy)]
pub struct LoggedReport {
    pub index: u64,
    /// How many of its spans were taken.
    pub spans: usize,
    to: Time,
    bytes: u64,
    /// Of all reports before it.
    bytes_before: u64,
}

#[derive(Clone)]
pub struct LoggedImage {
    pub head: ImageHead,
    pub indexes: Vec<u64>,
    bytes: u64,
}

struct PartialCopy {
    image: LoggedImage,
    /// That of the whole image, and of its pieces so far.
    checksum: u32,
    arrived: crc32fast::Hasher,
}

pub struct Catalog {
    pub(super) inputs: Inputs,
    pub(super) first_inputs: u16,
    /// The entries after the snapshot hold every update from this time on.
    logged_from: Time,
    reports: VecDeque<LoggedReport>,
    report_bytes: u64,
    /// Of all that there have been.
    all_report_bytes: u64,
    /// The reports and rules that a cell before this time would need may have been dropped.
    pub(super) kept_from: Time,
    /// By cell. One without an image is empty at time 0.
    pub(super) images: Vec<Option<LoggedImage>>,
    arriving: Option<LoggedImage>,
    /// Whether its cells come from other partitions instead, and those that are on their way.
    inherits: bool,
    copies: BTreeMap<u16, PartialCopy>,
    /// Until each cell has an image.
    pub(super) earlier: Option<Earlier>,
    /// Reports earn it and images spend it, so images are written as evenly as reports come.
    credit_bytes: i64,
    least_image_price: u64,
}

impl Catalog {
    pub(super) fn new(inputs: u16, cells: usize, least_log_bytes: u64) -> Self {
        let least_image_price = (least_log_bytes / cells as u64).min(1 << 60);
        Self {
            inputs: Inputs {
                frontiers: vec![0; inputs.into()],
                tallies: vec![Tally::default(); inputs.into()],
                ..Inputs::default()
            },
            first_inputs: inputs,
            logged_from: 0,
            reports: VecDeque::new(),
            report_bytes: 0,
            all_report_bytes: 0,
            kept_from: 0,
            images: vec![None; cells],
            arriving: None,
            inherits: false,
            copies: BTreeMap::new(),
            earlier: None,
            credit_bytes: -(least_image_price as i64),
            least_image_price,
        }
    }

    /// For a partition that a reshape has made.
    pub(super) fn inherit(&mut self) {
        (self.inherits, self.inputs.unheard) = (true, (0..self.first_inputs).collect());
    }

    /// Whether the report is of the next generation, while the present one has more to report.
    pub(super) fn is_early(&self, report: &Report) -> bool {
        rank(report.generation) > rank(self.inputs.generation)
            && report.generation.is_some_and(|next| self.reached() < next.serves_from)
    }

    /// Returns the packed answer.
    pub(super) fn apply(
        &mut self,
        index: u64,
        command: Command,
        bulk: &[u8],
    ) -> Result<Bytes, Rejection> {
        match command {
            Command::Report(report) if self.is_early(&report) => {}
            Command::Report(report) => return Ok(pack(&self.take(index, report, bulk)?)),
            Command::Image(piece) => self.add_piece(index, piece, bulk.len()),
            Command::Copy { piece, checksum } => {
                return Ok(pack(&self.add_copy(index, (piece, checksum), bulk)?));
            }
            Command::Forwarded(_) => {}
        }
        Ok(pack(&()))
    }

    /// Returns the place that the report's last input has reached. After an error, the spans
    /// before the faulty one are taken.
    fn take(&mut self, index: u64, report: Report, bulk: &[u8]) -> Result<Order, Rejection> {
        if rank(report.generation) < rank(self.inputs.generation) {
            return Ok(report.spans.last().map(Span::end).unwrap_or_default());
        } else if let Some(next) =
            report.generation.filter(|it| Some(*it) != self.inputs.generation)
        {
            self.inputs.switch_to(next)?;
        }
        let bytes_before = self.all_report_bytes;
        let mut logged = LoggedReport { index, spans: 0, to: 0, bytes: 0, bytes_before };
        let (mut reached, mut unclaimed) = (Order::default(), bulk);
        let taken = report.spans.into_iter().try_for_each(|span| {
            let bytes = self.screen(&span, &mut unclaimed)?;
            logged.spans += 1;
            logged.to = logged.to.max(span.until());
            logged.bytes += bytes + INPUT_BYTES * span.inputs.len() as u64;
            reached = span.end().max(start_of(self.inputs.take(span)));
            Ok(())
        });
        if !report.names_cells {
            self.inputs.cells_from = self.inputs.cells_from.max(logged.to);
        }
        self.reports.push_back(logged);
        self.report_bytes += logged.bytes;
        self.all_report_bytes += logged.bytes;
        self.credit_bytes = (self.credit_bytes + logged.bytes as i64).min(self.report_bytes as i64);
        taken.map(|()| reached)
    }

    /// Returns the bytes of the span's updates, unless taking it would stop the store for good.
    fn screen(&self, span: &Span, bulk: &mut &[u8]) -> Result<u64, Rejection> {
        let Inputs { frontiers, schedule, unheard, .. } = &self.inputs;
        if span.end().moment.time != span.to {
            return Err(WireError::Malformed.into());
        }
        for (_, rules) in span.rules.iter().filter(|(from, _)| *from >= frontiers[0]) {
            compile(rules)?;
        }
        let mut starts = schedule.keys().chain(span.rules.iter().map(|(from, _)| from));
        let has_rules = span.until() == 0 || starts.any(|from| *from <= span.from);
        let before = bulk.len();
        for &(input, len) in &span.inputs {
            let frontier = *frontiers.get(usize::from(input)).ok_or(WireError::Malformed)?;
            if span.from > frontier && !unheard.contains(&input) {
                let from = span.from;
                return Err(Rejection(format!("input {input} skips from {frontier} to {from}")));
            }
            if bulk.split_off(..len as usize).is_none() || !has_rules && (input, frontier) == (0, 0)
            {
                return Err(WireError::Malformed.into());
            }
        }
        Ok((before - bulk.len()) as u64)
    }

    /// Only a leader logs images, one at a time, so a first piece ends any that is unfinished.
    fn add_piece(&mut self, index: u64, piece: ImagePiece, bytes: usize) {
        let ImagePiece { head, before, is_last } = piece;
        let price = REPORTS_PER_IMAGE * bytes as u64;
        let price = price.max(self.least_image_price * u64::from(before == 0));
        // Those that tight disks have called for leave no debt, which would hold the next ones up.
        self.credit_bytes = self.credit_bytes.max(0).saturating_sub_unsigned(price);
        if before == 0 {
            self.arriving = Some(LoggedImage { head, indexes: Vec::new(), bytes: 0 });
        }
        let follows = |image: &LoggedImage| (image.head, image.indexes.len()) == (head, before);
        let Some(mut image) = self.arriving.take().filter(follows) else { return };
        image.indexes.push(index);
        image.bytes += bytes as u64;
        match self.images.get_mut(usize::from(head.cell)) {
            _ if !is_last => self.arriving = Some(image),
            Some(newest) if time_of(newest) < head.time => *newest = Some(image),
            _ => {}
        }
        self.copies.retain(|cell, _| self.images[usize::from(*cell)].is_none());
        if !self.starts_undivided() {
            self.earlier = None;
        }
    }

    /// Many partitions send cells at once, and any piece may come twice.
    fn add_copy(
        &mut self,
        index: u64,
        (ImagePiece { head, before, is_last }, checksum): (ImagePiece, u32),
        bytes: &[u8],
    ) -> Result<Copied, WireError> {
        let whole = self.images.get_mut(usize::from(head.cell)).filter(|_| self.inherits);
        let whole @ None = whole.ok_or(WireError::Malformed)? else { return Ok(Copied::Whole) };
        let is_same = |it: &PartialCopy| (it.image.head, it.checksum) == (head, checksum);
        if before == 0 && !self.copies.get(&head.cell).is_some_and(is_same) {
            let image = LoggedImage { head, indexes: Vec::new(), bytes: 0 };
            let arrived = crc32fast::Hasher::new();
            self.copies.insert(head.cell, PartialCopy { image, checksum, arrived });
        }
        let copy = self.copies.get_mut(&head.cell);
        let Some(copy) = copy.filter(|it| is_same(it) && before <= it.image.indexes.len()) else {
            return Ok(Copied::Interrupted);
        };
        if before == copy.image.indexes.len() {
            copy.image.indexes.push(index);
            copy.image.bytes += bytes.len() as u64;
            copy.arrived.update(bytes);
        }
        if !is_last {
            return Ok(Copied::Piece);
        }
        let copy = self.copies.remove(&head.cell);
        *whole = copy.and_then(|it| (it.arrived.finalize() == checksum).then_some(it.image));
        Ok(if whole.is_some() { Copied::Whole } else { Copied::Interrupted })
    }

    /// Tight disks cannot wait for reports to pay the least price. With no room at all, no report comes,
    /// and only images free the log.
    pub(super) fn may_log_an_image(&self, pressure: &Pressure) -> bool {
        let most = |least: u64| {
            if pressure.is_out_of_disk() { least } else { least + 2 * self.image_bytes() }
        };
        self.credit_bytes >= 0
            || pressure.trim_after_bytes.is_some_and(|least| self.report_bytes > most(least))
    }

    /// Reports pay slowly after a burst, whose updates would so stay in each replay for many minutes.
    pub(super) fn has_long_replay(&self, piece_bytes: usize) -> bool {
        let one_band = self.image_bytes() / BANDS as u64;
        self.report_bytes > one_band.max(SHORT_REPLAY_PIECES * piece_bytes as u64)
            || self.earlier_rules_bytes() > one_band.max(MOST_EARLIER_RULES_BYTES)
    }

    /// Each load of a list leaves a version, which stays in memory until all images have passed it.
    fn earlier_rules_bytes(&self) -> u64 {
        let earlier = self.inputs.schedule.values().rev().skip(1);
        earlier.flat_map(|it| &it.files).map(|(_, text)| text.len() as u64).sum()
    }

    pub(super) fn image_bytes(&self) -> u64 {
        let images: u64 = self.images.iter().flatten().map(|image| image.bytes).sum();
        images + self.earlier.as_ref().map_or(0, Earlier::bytes)
    }

    /// The cell whose image is oldest, and that image's time.
    pub(super) fn stalest(&self) -> (usize, Time) {
        let times = self.images.iter().map(time_of).enumerate();
        times.min_by_key(|(_, time)| *time).expect("a store has a cell")
    }

    /// An image is logged only once all output before it is safe downstream.
    pub(super) fn forwarded(&self) -> Time {
        self.images.iter().map(time_of).max().unwrap_or(0)
    }

    /// Whether the state must be built as an earlier release had it, in one piece.
    pub(super) fn starts_undivided(&self) -> bool {
        self.inputs.cells_from > 0 && self.images.iter().any(Option::is_none)
    }

    /// The time from which a new runner replays.
    pub(super) fn start(&self) -> Time {
        match &self.earlier {
            Some(earlier) => earlier.applied,
            None => self.stalest().1,
        }
    }

    /// False while the images that made a snapshot possible are still to be applied.
    pub(super) fn is_complete(&self) -> bool {
        (self.earlier.is_some() || self.logged_from <= self.start())
            && (!self.inherits || self.has_inherited())
    }

    /// An image is read by the rules of its time, which input 0 brings.
    fn has_inherited(&self) -> bool {
        self.images.iter().all(Option::is_some)
            && self.inputs.unheard.is_empty()
            && self.inputs.frontiers[0] >= self.forwarded()
    }

    /// The time that all inputs have passed.
    pub(super) fn reached(&self) -> Time {
        self.inputs.frontiers.iter().copied().min().unwrap_or(0)
    }

    /// What a new runner has to read.
    pub(super) fn bytes(&self) -> u64 {
        self.report_bytes + self.image_bytes()
    }

    pub(super) fn report_from(&self, index: u64) -> Option<LoggedReport> {
        self.reports.get(self.reports.partition_point(|report| report.index < index)).copied()
    }

    /// Of the reports from this index on.
    pub(super) fn bytes_from(&self, index: u64) -> u64 {
        self.report_from(index).map_or(0, |first| self.all_report_bytes - first.bytes_before)
    }

    /// The totals of a store whose cells have these, and of all before it.
    pub(super) fn tally_with(&self, own: Tally) -> Tally {
        let own = Tally { skipped: own.skipped.latest(self.inputs.skipped), ..own };
        self.inputs.tallies.iter().copied().chain([own]).sum()
    }

    /// Each replica forgets earlier rules as its own runners pass them.
    #[cfg(feature = "planted-bugs")]
    pub(super) fn agreed_state(&self) -> Option<Bytes> {
        let (mut inputs, _): (Inputs, _) =
            crate::message::wire::unpack(&pack(&self.inputs)).ok()?;
        inputs.schedule = inputs.schedule.pop_last().into_iter().collect();
        Some(pack(&inputs))
    }

    /// Drops what neither a new runner needs, nor one that has applied all before this time.
    pub(super) fn forget(&mut self, applied: Time) {
        let before = self.start().min(applied);
        self.kept_from = self.kept_from.max(before);
        while let Some(report) = self.reports.pop_front_if(|report| report.to <= before) {
            self.report_bytes -= report.bytes;
        }
        let schedule = &mut self.inputs.schedule;
        if let Some((from, _)) = in_force(schedule, before.saturating_sub(1)) {
            schedule.retain(|at, _| *at >= from);
        }
    }

    pub(super) fn oldest_needed(&self) -> Option<u64> {
        let copies = self.copies.values().map(|copy| &copy.image);
        let images = self.images.iter().chain([&self.arriving]).flatten().chain(copies);
        let report = self.reports.front().map(|report| report.index);
        let snapshot = self.earlier.as_ref().map(|_| 0);
        images.map(|image| image.indexes[0]).chain(report).chain(snapshot).min()
    }

    pub(super) fn restore<T: Tier>(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        let (inputs, earlier) = match stored::load_with(stored::read::inputs, &snapshot) {
            Err(WireError::Format(_)) => Earlier::open::<T>(snapshot)?,
            present => (present?.0, None),
        };
        let count = usize::from(inputs.generation.map_or(self.first_inputs, |it| it.count.max(1)));
        if (inputs.frontiers.len(), inputs.tallies.len()) != (count, count) {
            return Err(WireError::Malformed.into());
        }
        self.logged_from = inputs.frontiers.iter().copied().fold(inputs.cut_until, Time::max);
        (self.inputs, self.earlier) = (inputs, earlier);
        (self.reports, self.report_bytes, self.arriving, self.copies) = Default::default();
        self.images.fill(None);
        self.kept_from = if self.earlier.is_some() { 0 } else { self.logged_from };
        Ok(())
    }
}

impl Inputs {
    fn switch_to(&mut self, next: Generation) -> Result<(), WireError> {
        next.is_sound(u16::MAX).then_some(()).ok_or(WireError::Malformed)?;
        self.frontiers = vec![next.serves_from; next.count.into()];
        self.tallies = vec![Tally::default(); next.count.into()];
        (self.generation, self.unheard) = (Some(next), (0..next.count).collect());
        Ok(())
    }

    fn take(&mut self, span: Span) -> Time {
        if span.cut.is_some() {
            self.cut_until = self.cut_until.max(span.until());
        }
        for (input, tally) in span.tallies {
            self.skipped = self.skipped.latest(tally.skipped);
            if self.frontiers.get(usize::from(input)).is_some_and(|&at| at <= span.to) {
                self.tallies[usize::from(input)] = tally;
            }
        }
        for (from, rules) in span.rules.into_iter().filter(|(from, _)| *from >= self.frontiers[0]) {
            self.schedule.entry(from).or_insert(rules);
        }
        span.inputs.into_iter().fold(0, |_, (input, _)| {
            self.unheard.remove(&input);
            let frontier = &mut self.frontiers[usize::from(input)];
            *frontier = span.to.max(*frontier);
            *frontier
        })
    }
}

fn rank(generation: Option<Generation>) -> u16 {
    generation.map_or(0, |it| it.first)
}

fn time_of(image: &Option<LoggedImage>) -> Time {
    image.as_ref().map_or(0, |image| image.head.time)
}

#[test]
fn every_snapshot_since_format_4_converts() {
    stored::assert_converts_with::<Inputs>(stored::read::inputs, 4..crate::message::wire::FORMAT);
}
