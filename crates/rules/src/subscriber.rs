//! A subscriber behind a NAT: an IPv4 address and a block of its ports.
//!
//! Rules get one as their `client`, so every table that is keyed by it counts subscribers apart. It
//! is held in an address's word, as `ff00:5e1e:ADDRESS::FIRST:LAST`, which RFC 4291 lets no packet
//! have. A /64 there is of one NAT address, so even a forged one is routed as its subnet is.

use std::str::FromStr;

use seine_model::{Addr, PortBlock};

use crate::wire::Word;

const MARK: Word = 0xff00_5e1e;
const DEFAULT_FIRST_PORT: &str = "1024";

/// How a NAT address shares out its ports. A size of 0 stands for any other address.
#[derive(Clone, Copy)]
pub struct Allotment {
    size: u16,
    first: u16,
}

impl Allotment {
    pub fn number(self) -> i64 {
        i64::from(self.size) << 16 | i64::from(self.first)
    }

    #[inline]
    pub fn of_word(word: Word) -> Self {
        Self { size: (word >> 16) as u16, first: word as u16 }
    }

    #[inline]
    pub fn block_of(self, port: u16) -> Option<PortBlock> {
        let first = port - port.checked_sub(self.first)?.checked_rem(self.size)?;
        // A protocol without ports has port 0.
        (port != 0).then(|| PortBlock { first, last: first.saturating_add(self.size - 1) })
    }
}

impl FromStr for Allotment {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (size, first) = text.split_once('@').unwrap_or((text, DEFAULT_FIRST_PORT));
        match (size.trim().parse(), first.trim().parse()) {
            (Ok(size @ 1..), Ok(first)) => Ok(Self { size, first }),
            _ => Err(format!("{text:?} is not SIZE or SIZE@FIRST, in ports up to 65535")),
        }
    }
}

/// The block's part of a subscriber's word, or 0.
#[inline]
pub fn block(allotment: Word, port: Word) -> Word {
    Allotment::of_word(allotment).block_of(port as u16).map_or(0, word_of)
}

#[inline]
pub fn word_of(PortBlock { first, last }: PortBlock) -> Word {
    Word::from(first) << 16 | Word::from(last)
}

#[inline]
pub fn join(addr: Word, block: Word) -> Word {
    if block == 0 { addr } else { MARK << 96 | Word::from(addr as u32) << 64 | block }
}

/// A subscriber's NAT address. Any other address is itself.
#[inline(always)]
pub fn host(word: Word) -> Word {
    if word >> 96 == MARK { Addr::v4((word >> 64) as u32).0 } else { word }
}

pub fn print(word: Word) -> String {
    let block = PortBlock { first: (word >> 16) as u16, last: word as u16 };
    match host(word) {
        host if host != word && word == join(host, Word::from(word as u32)) => {
            format!("{}:{block}", Addr(host))
        }
        _ => Addr(word).to_string(),
    }
}
