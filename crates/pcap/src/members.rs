//! Reads gzip's or bzip2's streams end to end, and passes over the zeros that pad the last one to a
//! block's size, as their own programs do.

use std::io::{self, BufRead, ErrorKind, Read};

use bzip2::bufread::BzDecoder;
use flate2::bufread::GzDecoder;

/// The decoder of one stream.
pub trait Member: Read {
    type Packed: BufRead;

    fn begin(packed: Self::Packed) -> Self;
    fn packed(&mut self) -> &mut Self::Packed;
    fn end(self) -> Self::Packed;
}

macro_rules! members {
    ($($decoder:ident),*) => {$(
        impl<R: BufRead> Member for $decoder<R> {
            type Packed = R;

            fn begin(packed: R) -> Self {
                Self::new(packed)
            }

            fn packed(&mut self) -> &mut R {
                self.get_mut()
            }

            fn end(self) -> R {
                self.into_inner()
            }
        }
    )*};
}
members!(GzDecoder, BzDecoder);

pub struct Members<M> {
    /// `None` only while it is being replaced.
    member: Option<M>,
    is_padded: bool,
}

impl<M: Member> Members<M> {
    pub fn new(packed: M::Packed) -> Self {
        Self { member: Some(M::begin(packed)), is_padded: false }
    }
}

impl<M: Member> Read for Members<M> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let member = self.member.as_mut().expect("it was replaced");
            let bytes = member.read(buffer)?;
            if bytes > 0 || buffer.is_empty() {
                return Ok(bytes);
            }
            let rest = member.packed().fill_buf()?;
            match rest.iter().take_while(|byte| **byte == 0).count() {
                0 if rest.is_empty() => return Ok(0),
                // Amid data, zeros stand in the place of lost streams.
                0 if self.is_padded => {
                    return Err(io::Error::new(ErrorKind::InvalidData, "data follows its padding"));
                }
                0 => self.member = self.member.take().map(|it| M::begin(it.end())),
                zeros => {
                    member.packed().consume(zeros);
                    self.is_padded = true;
                }
            }
        }
    }
}
