//! Keeps a standby just behind its source's present writer. A file is then quick to take over.

use seine_capture::{Digests, Frame};

use super::resuming::{Place, is_passed};
use super::{Reading, Stop};
use crate::message::file_mark::FileMark;
use crate::message::status::Source;

impl Reading {
    pub fn stand_by(&mut self, source: &Source) {
        if !self.is_pipe()
            && let Place::Waiting(files, tail) = &mut self.place
        {
            let (mut files, mut tail) = (std::mem::take(files), std::mem::take(tail));
            let (mut stop, newest) = (Stop::Yielded, source.file.map(|(first, _)| first));
            if source.accepted > 0 {
                self.frames.go_on_from(source.promised_ns);
            }
            let mut read = files.pop().unwrap_or_default();
            while stop == Stop::Yielded {
                let mut left = (source.accepted + source.refused).saturating_sub(self.taken + 1);
                let is_past_newest = files.iter().any(|file| Some(file.first_digest) == newest);
                stop = self.each(|frame, _| {
                    if left == 0 || is_past_newest || !is_settled(source, &read, frame) {
                        return Some((Stop::Gate, false));
                    }
                    left -= 1;
                    let digests = read.add(frame);
                    if frame.time <= source.end_ns {
                        tail.add(digests);
                    }
                    None
                });
                if self.file_began_at == self.taken && read.frames > 0 {
                    files.push(std::mem::take(&mut read));
                }
            }
            files.push(read);
            self.place = Place::Waiting(files, tail);
        }
    }
}

/// Whether the writer is beyond the frame after `read`. The source's counts cannot tell, since they
/// also cover files that this input lacks.
fn is_settled(source: &Source, read: &FileMark, frame: &Frame) -> bool {
    let first = if read.frames == 0 { Digests::of(frame).exact } else { read.first_digest };
    match source.file {
        Some((newest, frames)) if newest == first => read.frames + 1 < frames,
        _ => read.frames > 0 || is_passed(frame, source.promised_ns),
    }
}

#[test]
fn a_standby_stays_behind_its_writer_whatever_files_the_source_had_before() {
    use seine_capture::{Frames, Next, ReadError};

    const FRAME: Frame = Frame { time: 9, link: 1, data: &[], wire_len: 0, next_time: None };
    struct Endless;
    impl Frames for Endless {
        fn next(&mut self) -> Result<Next<'_>, ReadError> {
            Ok(Next::Frame(FRAME))
        }
    }
    let reopen: super::Opener = Box::new(|| Ok(Box::new(Endless)));
    let tap = super::Tap { name: "tap".into(), frames: Box::new(Endless), reopen: Some(reopen) };
    let (mut reading, own) = (Reading::from(tap), Digests::of(&FRAME).exact);
    for (file, promised_ns, taken) in [((!own, 500), 8, 0), ((own, 10), 9, 9), ((own, 99), 9, 98)] {
        let source = Source { accepted: 999, file: Some(file), promised_ns, ..Source::default() };
        reading.stand_by(&source);
        assert_eq!(reading.taken, taken);
    }
}
