//! The records of one file, whatever its format. It may be several captures, end to end.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use super::input::Input;
use super::listing::is_named_as_capture;
use super::pcap::{self, Pcap};
use super::pcapng::Pcapng;
use super::raw::RawInput;
use super::record::{Parsed, Record};
use seine_capture::{Borrower, Digests, Fault, Frame, ReadError, is_jump};
use seine_model::{BURST, prefetch};

const MAGIC_BYTES: usize = 4;
/// A disk loses whole sectors.
const SECTOR_BYTES: u64 = 512;

pub struct CaptureFile {
    path: PathBuf,
    input: Input,
    format: Format,
    is_cut: bool,
    /// Where zeros first stood in the place of frames.
    blank_at: Option<u64>,
    /// Where the present capture's file header is.
    began_at: u64,
    /// How many captures with frames have ended, and whether the present one has any.
    joined_after: u32,
    has_frames: bool,
    /// A step that [`Self::next_digest`] has taken.
    peeked: Option<Result<Step, ReadError>>,
}

enum Format {
    Unknown,
    Pcap(Pcap),
    Pcapng(Pcapng),
}

pub enum Step {
    Record(Record),
    Idle,
    End,
}

impl CaptureFile {
    pub fn open(path: &Path) -> Result<Self, ReadError> {
        let raw = RawInput::open(path).map_err(|error| Fault::Io(error).of(path.display()))?;
        let (is_pipe, zeros_from) = (raw.is_pipe(), raw.packed_zeros_from());
        let mut file = Self {
            path: path.into(),
            input: Input::new(raw),
            format: Format::Unknown,
            is_cut: false,
            blank_at: None,
            began_at: 0,
            joined_after: 0,
            has_frames: false,
            peeked: None,
        };
        file.input.zeros_from = zeros_from;
        while !is_pipe && matches!(file.format, Format::Unknown) {
            match file.refill() {
                // A cut is no reason to refuse other sources, so the first step reports it.
                Err(Fault::Cut { .. }) => {
                    file.is_cut = true;
                    break;
                }
                Err(Fault::NotCapture) if is_named_as_capture(path) && file.is_blank() => {
                    (file.is_cut, file.blank_at) = (true, Some(0));
                    break;
                }
                outcome => outcome.map_err(|fault| file.blame(fault))?,
            };
        }
        Ok(file)
    }

    /// A loss of power can leave a new file with its length, and only zeros in it or after a part of
    /// its magic number.
    fn is_blank(&mut self) -> bool {
        self.input.take(self.input.unread().len().min(MAGIC_BYTES - 1));
        while self.input.unread().iter().all(|byte| *byte == 0) {
            self.input.take(self.input.unread().len());
            if !self.input.refill().unwrap_or(false) {
                return self.input.offset() > 0;
            }
        }
        false
    }

    /// Adds the next records up to this many in all, while that takes no reading and all is well.
    pub fn buffered_records(&mut self, most: usize, records: &mut Vec<Record>) {
        while records.len() < most
            && let Ok(Some(record)) = self.parse()
        {
            records.push(record);
        }
    }

    /// Lends the frames from `next` on, which is the last record that it has given. That becomes the first one
    /// that stays unread. Gives how many were read, and the last of them.
    pub fn lend_usual(
        &mut self,
        next: &mut Record,
        most: usize,
        borrower: Borrower,
    ) -> Option<(usize, Option<Record>)> {
        let Format::Pcap(pcap) = self.format else { return None };
        let (pcap, joined_after) =
            (pcap.is_usual().then(|| pcap.assume_usual())?, self.joined_after);
        let (buffer, mut at) = self.input.in_memory();
        (next.end() == at && next.joined_after == joined_after).then_some(())?;
        let record_at =
            |at: usize| pcap.parse_ordinary(buffer, at).map(|it| Record { joined_after, ..it });

        let unused = next.frame(&[], None);
        let (mut frames, mut starts, mut len) = ([unused; BURST], [0; BURST], 0);
        let (mut frame, most) = (next.frame(next.data(buffer), None), most.min(BURST));
        while len < most
            && let Some(following) = record_at(at)
            && !is_jump(frame.time, following.time)
        {
            prefetch_ahead(buffer, at);
            (frames[len], starts[len]) = (Frame { next_time: Some(following.time), ..frame }, at);
            (frame, at, len) =
                (following.frame(following.data(buffer), None), following.end(), len + 1);
        }
        // The record before zeros may be torn.
        len = len.saturating_sub(Pcap::is_blank(&buffer[at..]).into());
        let read = (len > 0).then(|| borrower(&mut frames[..len]))?;
        let nth = |nth: usize| nth.checked_sub(1).map_or(Some(*next), |it| record_at(starts[it]));
        let (last, unread) = (read.checked_sub(1).and_then(nth), nth(read)?);
        self.input.take(unread.end() - next.end());
        *next = unread;
        Some((read, last))
    }

    /// Where the records' bytes are, until the next call to [`Self::step`].
    pub fn buffer(&self) -> &[u8] {
        self.input.bytes()
    }

    /// That of the frame which the next step gives, if it gives one.
    pub fn next_digest(&mut self) -> Option<u64> {
        self.peeked = Some(self.step());
        let Some(Ok(Step::Record(record))) = self.peeked else { return None };
        Some(Digests::of(&record.frame(record.data(self.buffer()), None)).exact)
    }

    pub fn step(&mut self) -> Result<Step, ReadError> {
        if let Some(step) = self.peeked.take() {
            return step;
        }
        loop {
            let step = match self.parse() {
                Ok(None) => self.refill(),
                Ok(Some(record)) => Ok(Some(Step::Record(record))),
                Err(what) => Err(Fault::Damaged { offset: self.input.offset(), what }),
            };
            if let Some(step) = step.map_err(|fault| self.blame(fault))? {
                return Ok(step);
            }
        }
    }

    #[inline(always)]
    fn parse(&mut self) -> Result<Option<Record>, &'static str> {
        loop {
            let parsed = match &mut self.format {
                Format::Pcap(pcap) => pcap.parse(self.input.unread()),
                Format::Pcapng(pcapng) => pcapng.parse(self.input.unread()),
                Format::Unknown => Parsed::Incomplete,
            };
            match parsed {
                Parsed::Frame { record, bytes } if self.is_torn(record, bytes) => {
                    self.blank_at.get_or_insert(self.input.offset());
                    self.input.take(bytes)
                }
                Parsed::Frame { record, bytes } => {
                    let data_at = self.input.take(bytes) + record.data_at;
                    self.has_frames = true;
                    return Ok(Some(Record { data_at, joined_after: self.joined_after, ..record }));
                }
                Parsed::Other { bytes } => {
                    if Pcapng::recognise(self.input.unread()).is_some() {
                        self.end_capture();
                    }
                    self.input.take(bytes)
                }
                Parsed::Blank(bytes) => self.pass_blank(bytes),
                Parsed::NextCapture if self.begin_capture() == Some(true) => continue,
                Parsed::NextCapture | Parsed::Incomplete => return Ok(None),
                Parsed::Damaged(_) if self.input.compression().is_some() => {
                    return Err(
                        "a compressed capture follows a plain one; join them with `zcat -f`",
                    );
                }
                Parsed::Damaged(what) => return Err(what),
            };
        }
    }

    /// Whether the zeros after the next record may have begun within it. Many a whole frame ends in
    /// a few, so they must fill the start of a sector. pcapng shows a torn block by itself.
    fn is_torn(&self, record: Record, bytes: usize) -> bool {
        let (own, after) = self.input.unread().split_at(bytes);
        matches!(self.format, Format::Pcap(_)) && Pcap::is_blank(after) && {
            let end = self.input.offset() - self.began_at + bytes as u64;
            let in_last_sector = ((end - 1) % SECTOR_BYTES + 1) as usize;
            let zeros = own.iter().rev().take_while(|byte| **byte == 0).count();
            zeros >= in_last_sector || record.wire_len == 0
        }
    }

    /// A joined capture may begin at any byte after the zeros.
    #[cold]
    fn pass_blank(&mut self, bytes: usize) -> usize {
        self.blank_at.get_or_insert(self.input.offset());
        let rest = &self.input.unread()[bytes..];
        let zeros = rest.iter().take(bytes).take_while(|byte| **byte == 0).count();
        let next = &rest[zeros..];
        let is_capture = Pcap::recognise(next).is_some() || Pcapng::recognise(next).is_some();
        self.input.take(bytes + if is_capture { zeros } else { 0 })
    }

    /// Returns `None` if there is more to parse.
    fn refill(&mut self) -> Result<Option<Step>, Fault> {
        let cut = Fault::Cut { offset: self.blank_at.unwrap_or(self.input.offset()) };
        // A decoder must not be asked again after its error.
        if self.is_cut {
            return Err(cut);
        }
        let is_unknown = matches!(self.format, Format::Unknown);
        match self.input.refill() {
            Ok(true) if is_unknown => self.recognise().map(|()| None),
            Ok(true) => Ok(None),
            Ok(false) if is_unknown && self.input.is_stump() => Err(cut),
            Ok(false) if is_unknown && self.input.unread().len() < MAGIC_BYTES => {
                Err(Fault::NotCapture)
            }
            Ok(false) if self.input.unread().is_empty() && self.blank_at.is_none() => {
                Ok(Some(Step::End))
            }
            Ok(false) => Err(cut),
            Err(error) => match error.kind() {
                ErrorKind::WouldBlock => Ok(Some(Step::Idle)),
                ErrorKind::Interrupted => Ok(None),
                ErrorKind::UnexpectedEof => Err(cut),
                _ => Err(error.into()),
            },
        }
    }

    /// Settles the format, once enough of the stream has come.
    fn recognise(&mut self) -> Result<(), Fault> {
        if !self.input.pass_skippable_frames()
            || self.input.unread().len() < MAGIC_BYTES
            || self.input.decompress()?
        {
            return Ok(());
        }
        self.begin_capture().map(drop).ok_or(Fault::NotCapture)
    }

    fn end_capture(&mut self) {
        let had_frames = std::mem::take(&mut self.has_frames);
        self.joined_after = self.joined_after.wrapping_add(had_frames.into());
    }

    /// Takes up the format of the capture that begins here, if any. Says whether enough has come.
    #[cold]
    fn begin_capture(&mut self) -> Option<bool> {
        self.end_capture();
        let start = self.input.unread();
        if let Some(pcapng) = Pcapng::recognise(start) {
            self.format = Format::Pcapng(pcapng);
            return Some(true);
        }
        let (pcap, is_whole) = (Pcap::recognise(start)?, start.len() >= pcap::FILE_HEADER_BYTES);
        if is_whole {
            self.began_at = self.input.offset();
            self.input.take(pcap::FILE_HEADER_BYTES);
            self.format = Format::Pcap(pcap);
        }
        Some(is_whole)
    }

    fn blame(&self, fault: Fault) -> ReadError {
        match self.path.to_str() {
            Some("-") => fault.of("standard input"),
            _ => fault.of(self.path.display()),
        }
    }
}

/// Each record's place depends on the one before, so a load that misses the first cache holds up all.
#[inline(always)]
fn prefetch_ahead(buffer: &[u8], at: usize) {
    for ahead in [1024, 1024 + 64] {
        prefetch(buffer.as_ptr().wrapping_add(at + ahead));
    }
}
