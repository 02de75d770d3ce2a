//! Reads a tap, and accepts or refuses its frames.

mod doubted;
mod earlier;
mod known;
mod resuming;
mod standing_by;

use seine_capture::{
    BurstDigests, Digests, Doubted, Fault, Frame, Frames, LastSecond, Offered, Part, Refusal, Tail,
    offer_bursts,
};
use seine_intake::ReadAhead;
use seine_model::Time;

use self::known::KnownFiles;
use self::resuming::Place;
pub(super) use self::resuming::Recognition;
use super::Cut;
use super::admission::Permit;
use super::intake::Intake;
use crate::message::file_mark::FileMark;

/// Frames read between two looks at the clock and the network.
const FRAMES_AT_ONCE: usize = 16_384;

pub type Opener = Box<dyn FnMut() -> Result<Box<dyn Frames>, String> + Send>;

pub struct Tap {
    pub name: String,
    pub frames: Box<dyn Frames>,
    /// Opens it again from its first frame, which a pipe cannot.
    pub reopen: Option<Opener>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    /// The next frame is not yet due.
    Gate,
    Full,
    Idle,
    Ended,
    /// There is more, right now.
    Yielded,
    /// There is no credit to read with.
    Blocked,
}

/// A tap, and how far it has been read.
pub struct Reading {
    pub name: String,
    frames: Box<dyn Frames>,
    reopen: Option<Opener>,
    held: Option<ReadAhead>,
    ended: bool,
    /// Whether the last read found its pipe empty.
    pub(super) is_dry: bool,
    /// How many frames of the input have been passed over, accepted or refused.
    pub(super) taken: u64,
    part: Part,
    /// What `taken` was when the present file began.
    file_began_at: u64,
    known: KnownFiles,
    place: Place,
    /// Covers the frames of the present file that have been accepted or refused.
    pub(super) mark: FileMark,
    /// The marks of the files that have ended since the last batch.
    pub(super) ended_files: Vec<FileMark>,
    /// The last frame that was refused because none came after it, and the mark before it.
    before_doubted: Option<(FileMark, Doubted)>,
    /// Those before which the reader has stopped, until they are refused.
    held_back: Vec<Doubted>,
    /// The refused frames of either kind with which the input has ended.
    doubted: Vec<Doubted>,
    last_second: LastSecond,
    /// Since the last batch.
    has_begun_file: bool,
    pub(super) bytes: u64,
    pub(super) cut: Option<Cut>,
    /// Whether the fault was at the input's end, where a later run can go on.
    pub(super) has_broken_off: bool,
    /// Nothing was wrong with reading it, but the rest of it cannot be taken.
    pub(super) is_refused: bool,
    /// The frames of no known file that lay before the unfinished one.
    strays: u64,
    /// Whether the first new file was seen not to overlap the source, once that has been looked for.
    is_apart: Option<bool>,
}

impl From<Tap> for Reading {
    fn from(Tap { name, frames, reopen }: Tap) -> Self {
        Self {
            name,
            part: frames.part(),
            frames,
            reopen,
            held: None,
            ended: false,
            is_dry: false,
            taken: 0,
            file_began_at: 0,
            known: KnownFiles::default(),
            place: Place::Waiting(Vec::new(), Tail::default()),
            mark: FileMark::default(),
            ended_files: Vec::new(),
            before_doubted: None,
            held_back: Vec::new(),
            doubted: Vec::new(),
            last_second: LastSecond::default(),
            has_begun_file: false,
            bytes: 0,
            cut: None,
            has_broken_off: false,
            is_refused: false,
            strays: 0,
            is_apart: None,
        }
    }
}

impl Reading {
    /// Offers frames to `take` until it returns a stop, and with it whether it took that frame.
    fn each(
        &mut self,
        mut take: impl FnMut(&Frame, &mut FileMark) -> Option<(Stop, bool)>,
    ) -> Stop {
        self.each_burst(|burst, mark| {
            burst.iter().enumerate().find_map(|(place, frame)| Some((place, take(frame, mark)?)))
        })
    }

    /// The same in bursts, where a stop comes with its frame's place. It yields between two files.
    fn each_burst(
        &mut self,
        mut take: impl FnMut(&mut [Frame], &mut FileMark) -> Option<(usize, (Stop, bool))>,
    ) -> Stop {
        if let Some(held) = self.held.take() {
            let outcome = take(&mut [held.frame()], &mut self.mark);
            self.held = matches!(outcome, Some((_, (_, false)))).then_some(held);
            self.taken += u64::from(self.held.is_none());
            if let Some((_, (stop, _))) = outcome {
                return stop;
            }
        }
        if self.ended {
            return Stop::Ended;
        } else if self.part != self.frames.part() {
            (self.part, self.file_began_at) = (self.frames.part(), self.taken);
            return Stop::Yielded;
        }
        let offered = offer_bursts(&mut *self.frames, FRAMES_AT_ONCE, |burst| {
            let bytes =
                |frames: &[Frame]| frames.iter().map(|it| it.data.len() as u64).sum::<u64>();
            self.bytes += bytes(burst);
            self.taken += burst.len() as u64;
            let (place, (stop, is_taken)) = take(burst, &mut self.mark)?;
            self.held = (!is_taken).then(|| ReadAhead::new(&burst[place]));
            let unread = &burst[place + 1..];
            self.bytes -= bytes(unread);
            self.taken -= unread.len() as u64 + u64::from(!is_taken);
            Some((place, stop))
        });
        self.is_dry = matches!(offered, Ok(Offered::Idle));
        match offered {
            Ok(Offered::Stopped(stop)) => stop,
            Ok(Offered::Enough) => Stop::Yielded,
            Ok(Offered::Idle) => Stop::Idle,
            end => {
                self.has_broken_off = end.as_ref().is_err_and(|error| !error.is_passed);
                (self.ended, self.cut) = (true, end.as_ref().err().map(Cut::from));
                if let Err(Fault::Unconfirmed { frames, .. }) = end.map_err(|error| error.fault) {
                    self.held_back = frames;
                }
                Stop::Ended
            }
        }
    }

    #[inline(never)]
    pub(super) fn read(&mut self, intake: &mut Intake, mut permit: Permit) -> Stop {
        if !self.is_at_new_frames(intake) {
            return Stop::Yielded;
        }
        let mut last_second = std::mem::take(&mut self.last_second);
        let mut before_doubted = self.before_doubted.take();
        let mut digests = BurstDigests::new();
        let stop = self.each_burst(|burst, mark| {
            let is_plain = burst.len() <= seine_model::BURST
                && permit.takes_all()
                && intake.admits_all(burst)
                && last_second.is_past(burst[0].time)
                && burst[burst.len() - 1].time < permit.gate
                && burst.iter().map(|it| it.data.len()).sum::<usize>() + intake.bytes()
                    < permit.batch_bytes;
            if is_plain {
                digests.set(burst);
                last_second.own.add_burst(&digests);
                mark.add_digests(digests.exact());
                intake.accept(burst);
                let is_full = intake.bytes() >= permit.batch_bytes;
                return is_full.then_some((burst.len() - 1, (Stop::Full, true)));
            }
            // The frames to accept gather at the front.
            let (mut clock, mut accepted, mut early) = (intake.clock(), 0, None);
            let mut room = permit.batch_bytes.saturating_sub(intake.bytes());
            for place in 0..burst.len() {
                // Only the encoding shows how much of the room they really take.
                if room == 0 && accepted > 0 {
                    intake.accept(&burst[..std::mem::take(&mut accepted)]);
                    room = permit.batch_bytes.saturating_sub(intake.bytes());
                    if room == 0 {
                        return Some((place - 1, (Stop::Full, true)));
                    }
                }
                let frame = burst[place];
                let digests = Digests::of(&frame);
                match intake.admit_after(&clock, &frame) {
                    Ok(_) if last_second.may_repeat(digests) => {
                        intake.refuse(mark.frames + 1, 1, Refusal::OutOfOrder)
                    }
                    Ok(time) if time >= permit.gate => {
                        early = Some((place, (Stop::Gate, false)));
                        break;
                    }
                    Ok(time) if permit.takes(intake, &frame, mark.frames + 1, time) => {
                        clock.stamp(time);
                        last_second.own.add(digests);
                        burst[accepted] = Frame { time, ..frame };
                        accepted += 1;
                        room = room.saturating_sub(frame.data.len());
                    }
                    Ok(_) => {}
                    Err(reason) => before_doubted = refuse(intake, mark, &frame, reason),
                }
                mark.add_digests(&[digests.exact]);
            }
            intake.accept(&burst[..accepted]);
            let is_full = intake.bytes() >= permit.batch_bytes;
            early.or(is_full.then_some((burst.len() - 1, (Stop::Full, true))))
        });
        (self.last_second, self.before_doubted) = (last_second, before_doubted);
        // A later run offers these again, when later ones may have come to bear them out.
        if stop == Stop::Ended && !self.held_back.is_empty() {
            self.doubted = std::mem::take(&mut self.held_back);
            intake.refuse(self.mark.frames + 1, self.doubted.len() as u64, Refusal::Future);
        } else if stop == Stop::Ended
            && let Some((mark, frame)) =
                self.before_doubted.take_if(|(it, _)| it.frames + 1 == self.mark.frames)
        {
            (self.mark, self.doubted) = (mark, vec![frame]);
        }
        stop
    }

    /// For the next batch, if that changes it.
    pub(super) fn last_second(
        &mut self,
        intake: &Intake,
        ends_run: bool,
    ) -> Option<Box<LastSecond>> {
        (std::mem::take(&mut self.has_begun_file) || ends_run || intake.frames() > 0)
            .then(|| Box::new(self.last_second.take_news(intake.clock().latest(), ends_run)))
    }

    /// Why some of its frames were not offered.
    pub(super) fn shortfall(&self) -> Option<Cut> {
        let message = format!(
            "{}: passed over {} frames that lie before the file which was unfinished, and are \
             in no file as it was ingested",
            self.name, self.strays
        );
        self.cut.clone().or((self.strays > 0).then_some(Cut { message, mid_frame: true }))
    }

    /// Whether its first frame is at hand, and is that file's.
    pub(super) fn begins_like(&mut self, file: &FileMark) -> bool {
        self.peek();
        self.held.as_ref().is_some_and(|it| Digests::of(&it.frame()).exact == file.first_digest)
    }

    pub fn is_pipe(&self) -> bool {
        self.reopen.is_none()
    }

    /// Reads on to the first frame that is not refused for its time, where a schedule can start.
    pub(super) fn look_ahead(&mut self, intake: &mut Intake) {
        if !self.is_at_new_frames(intake) {
            return;
        }
        let mut before_doubted = self.before_doubted.take();
        self.each(|frame, mark| {
            let Err(reason) = intake.admit(frame) else { return Some((Stop::Gate, false)) };
            before_doubted = refuse(intake, mark, frame, reason);
            mark.add(frame);
            None
        });
        self.before_doubted = before_doubted;
    }

    /// Finds out whether a pipe that may not be read is still dry.
    pub(super) fn check_dryness(&mut self) {
        if self.is_dry {
            self.peek();
        }
    }

    pub(super) fn has_looked_ahead(&self, intake: &Intake) -> bool {
        self.next_time(intake).is_some() || self.ended
    }

    /// The time of the next frame, if that is at hand and would be admitted.
    pub(super) fn next_time(&self, intake: &Intake) -> Option<Time> {
        intake.admit(&self.held.as_ref()?.frame()).ok()
    }
}

/// Refuses the frame after `mark`. Returns that mark if the frame lacks only a next one.
#[cold]
fn refuse(
    intake: &mut Intake,
    mark: &FileMark,
    frame: &Frame,
    reason: Refusal,
) -> Option<(FileMark, Doubted)> {
    intake.refuse(mark.frames + 1, 1, reason);
    (reason == Refusal::Future && frame.next_time == Some(Frame::NO_NEXT))
        .then(|| (*mark, Doubted::of(frame)))
}
