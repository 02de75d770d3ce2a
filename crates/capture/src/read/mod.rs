use std::path::Path;

use crate::{Fault, Frame, Frames, Next, ReadError};

struct Whole(Vec<u8>, usize);

impl Frames for Whole {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        let word = |at: usize| Some(u32::from_le_bytes(*self.0.get(at..)?.first_chunk()?));
        let unit = if word(0) == Some(0xa1b2_3c4d) { 1 } else { 1000 };
        let time =
            |at| Some(u64::from(word(at)?) * 1_000_000_000 + u64::from(word(at + 4)?) * unit);
        let at = self.1;
        let frame = word(at + 8).and_then(|len| {
            let end = at + 16 + len as usize;
            let (link, data) = (word(20)? as u16, self.0.get(at + 16..end)?);
            Some(Frame {
                time: time(at)?,
                link,
                data,
                wire_len: word(at + 12)?,
                next_time: time(end),
            })
        });
        self.1 += frame.map_or(0, |frame| 16 + frame.data.len());
        Ok(frame.map_or(Next::End, Next::Frame))
    }
}

pub fn open(path: &Path) -> Result<Box<dyn Frames>, ReadError> {
    let name = path.display().to_string();
    let bytes = std::fs::read(path).map_err(|error| ReadError { name, fault: error.into() })?;
    Ok(Box::new(Whole(bytes, 24)))
}

pub fn open_live(interface: &str) -> Result<Box<dyn Frames>, ReadError> {
    Err(ReadError { name: interface.into(), fault: Fault::NoInterface })
}
