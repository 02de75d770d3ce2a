use seine_model::Time;

use crate::{ReadError, Zones, decode};

/// The link types that can be decoded, by their numbers in capture files.
pub mod link {
    pub const NULL: u16 = 0;
    pub const ETHERNET: u16 = 1;
    pub const PPP: u16 = 9;
    pub const RAW_LEGACY: u16 = 12;
    pub const RAW_OPENBSD: u16 = 14;
    pub const PPP_HDLC: u16 = 50;
    pub const PPPOE: u16 = 51;
    pub const RAW: u16 = 101;
    pub const CISCO_HDLC: u16 = 104;
    pub const LOOP: u16 = 108;
    pub const SLL: u16 = 113;
    pub const MPLS: u16 = 219;
    pub const IPV4: u16 = 228;
    pub const IPV6: u16 = 229;
    pub const SLL2: u16 = 276;
}

/// One captured frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    pub time: Time,
    pub link: u16,
    pub data: &'a [u8],
    pub wire_len: u32,
    /// The next frame's stamp. A reader need only fill it when this frame is the first or jumps
    /// over 60 s.
    pub next_time: Option<Time>,
}

impl Frame<'_> {
    /// Whether accepting it would count it in [`Counts::ip_frames`](crate::Counts::ip_frames).
    pub fn has_ip(&self) -> bool {
        decode::link::find_ip(self, Zones::None).is_ok()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next<'a> {
    Frame(Frame<'a>),
    /// A pipe or an interface had nothing for about 20 ms.
    Idle,
    End,
}

/// The frames of one tap, in the order of capture.
pub trait Frames: Send {
    /// After an error, a file or pipe gives [`Next::End`].
    fn next(&mut self) -> Result<Next<'_>, ReadError>;

    /// How many frames the kernel has dropped since the capture began.
    fn kernel_drops(&mut self) -> u64 {
        0
    }
}

/// Folds a frame's time, lengths, first 128 and last 16 bytes into a running value, which tells
/// a resumed file from another. It is stored, so it must never change.
#[inline]
pub fn digest(so_far: u64, frame: &Frame) -> u64 {
    let data = frame.data;
    let lengths = u64::from(frame.wire_len) << 32 | data.len() as u64;
    let mut sum = mix(u128::from(frame.time) << 64 | u128::from(lengths), 0);
    let (blocks, rest) = data[..data.len().min(128)].as_chunks::<16>();
    // Each block is mixed by itself, so that the multiplications overlap.
    for (place, block) in (1..).zip(blocks) {
        sum = sum.wrapping_add(mix(u128::from_le_bytes(*block), place));
    }
    let last = match data.last_chunk::<16>() {
        Some(block) => u128::from_le_bytes(*block),
        None => rest.iter().fold(0, |block, &byte| block << 8 | u128::from(byte)),
    };
    (so_far.rotate_left(29) ^ sum.wrapping_add(mix(last, 9))).wrapping_mul(GOLDEN)
}

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

#[inline]
fn mix(block: u128, place: u64) -> u64 {
    let low = block as u64 ^ GOLDEN.wrapping_mul(2 * place + 1);
    let high = (block >> 64) as u64 ^ 0xd6e8_feb8_6659_fd93;
    let product = u128::from(low) * u128::from(high);
    product as u64 ^ (product >> 64) as u64
}
