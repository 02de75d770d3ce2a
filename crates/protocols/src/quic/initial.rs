//! Opens a client's Initial packets, whose keys follow from their header (RFC 9001, 5.2, and RFC 9369).

use std::ops::Range;
use std::sync::LazyLock;

use aes::Aes128Dec;
use aes::cipher::{BlockDecrypt, KeyInit};
use ring::aead::quic::{AES_128, HeaderProtectionKey};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::secret::Secret;
use crate::lines::run_of;
use crate::protocol::short_hash;

pub(super) const LONG_HEADER: u8 = 0x80;
pub(super) const VERSION_END: usize = 5;
const MAX_ID_BYTES: usize = 20;
const MAX_NUMBER_BYTES: usize = 4;
/// Of a key, a tag and a block of AES.
const BLOCK_BYTES: usize = 16;
const SECRET_BYTES: usize = 32;

const PADDING: u64 = 0;
const PING: u64 = 1;
const ACK: u64 = 2;
const ACK_WITH_COUNTS: u64 = 3;

/// Those that share their salt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Version {
    One,
    Two,
    Draft29,
    Draft23,
    Draft22,
    Q050,
    T050,
    T051,
}

/// In the order of the versions.
static SALTS: LazyLock<[Secret; 8]> = LazyLock::new(|| {
    [
        b"\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a",
        b"\x0d\xed\xe3\xde\xf7\x00\xa6\xdb\x81\x93\x81\xbe\x6e\x26\x9d\xcb\xf9\xbd\x2e\xd9",
        b"\xaf\xbf\xec\x28\x99\x93\xd2\x4c\x9e\x97\x86\xf1\x9c\x61\x11\xe0\x43\x90\xa8\x99",
        b"\xc3\xee\xf7\x12\xc7\x2e\xbb\x5a\x11\xa7\xd2\x43\x2b\xb4\x63\x65\xbe\xf9\xf5\x02",
        b"\x7f\xbc\xdb\x0e\x7c\x66\xbb\xe9\x19\x3a\x96\xcd\x21\x51\x9e\xbd\x7a\x02\x64\x4a",
        b"\x50\x45\x74\xef\xd0\x66\xfe\x2f\x9d\x94\x5c\xfc\xdb\xd3\xa7\xf0\xd3\xb5\x6b\x45",
        b"\x7f\xf5\x79\xe5\xac\xd0\x72\x91\x55\x80\x30\x4c\x43\xa2\x36\x7c\x60\x48\x83\x10",
        b"\x7a\x4e\xde\xf4\xe7\xcc\xee\x5f\xa4\x50\x6c\x19\x12\x4f\xc8\xcc\xda\x6e\x03\x3d",
    ]
    .map(|salt| Secret::new(salt))
});

impl Version {
    /// That of a datagram's first packet, if that is an Initial.
    #[inline]
    pub fn of_initial(datagram: &[u8]) -> Option<Self> {
        let &[first, ref number @ ..] = datagram.first_chunk::<VERSION_END>()?;
        (first & LONG_HEADER != 0).then_some(())?;
        let version = match u32::from_be_bytes(*number) {
            1 | 0xff00_0021..=0xff00_0022 => Self::One,
            0x6b33_43cf => Self::Two,
            0xff00_001d..=0xff00_0020 => Self::Draft29,
            // The long numbers are Facebook's.
            0xff00_0017..=0xff00_001c | 0xface_b002 | 0xface_b00e => Self::Draft23,
            0xff00_0016 | 0xface_b001 => Self::Draft22,
            0x5130_3530 => Self::Q050,
            0x5430_3530 => Self::T050,
            0x5430_3531 => Self::T051,
            // These only make a server list its versions.
            number if number & 0x0f0f_0f0f == 0x0a0a_0a0a => Self::Draft29,
            _ => return None,
        };
        version.is_initial(first).then_some(version)
    }

    #[inline]
    fn is_initial(self, first: u8) -> bool {
        first >> 4 & 3 == u8::from(self == Self::Two)
    }

    fn crypto_frame(self) -> u64 {
        if matches!(self, Self::Q050 | Self::T050 | Self::T051) { 8 } else { 6 }
    }
}

/// Some bytes of the stream that CRYPTO frames carry.
#[derive(Clone, Copy)]
pub(super) struct Run<'a> {
    pub start: usize,
    pub bytes: &'a [u8],
}

/// Its room serves one datagram after another.
#[derive(Default)]
pub(super) struct Opened {
    /// A hash of the connection's ID.
    pub id: u16,
    /// Whether the effort was enough for all of the datagram.
    pub is_whole: bool,
    /// Each run's start in the stream, and its place among the bytes.
    runs: Vec<(usize, Range<usize>)>,
    bytes: Vec<u8>,
    /// The opened packets, and the frames in them.
    packets: Vec<u8>,
    frames: Vec<Frame>,
}

impl Opened {
    /// Ascending and apart.
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> + Clone {
        self.runs.iter().map(|(start, at)| Run { start: *start, bytes: &self.bytes[at.clone()] })
    }
}

/// A CRYPTO frame's offset, the place of its bytes and their length. One word sorts quickest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Frame(u64);

impl Frame {
    fn new(offset: u16, place: Range<usize>) -> Self {
        Self(u64::from(offset) << 48 | (place.start as u64) << 16 | place.len() as u64)
    }

    fn parts(self) -> (usize, Range<usize>) {
        let at = (self.0 >> 16) as u32 as usize;
        ((self.0 >> 48) as usize, at..at + usize::from(self.0 as u16))
    }
}

/// How much of a datagram is read.
#[derive(Clone, Copy)]
pub(super) struct Effort {
    pub initials: usize,
    /// Of any kind. A run of padding is one, and so is each number of an ACK.
    pub frames: usize,
}

/// Opens the Initials of a datagram, as far as the ID in its first header is the one that their keys come from.
pub(super) fn open(datagram: &[u8], mut left: Effort, into: &mut Opened) -> Option<()> {
    let version = Version::of_initial(datagram)?;
    let id = Header::read(version, datagram)?.id;
    let mut keys = Keys::new(version, id)?;
    into.id = short_hash(id);
    let (Opened { is_whole, runs, bytes, packets: opened, frames, .. }, mut at) = (into, 0);
    *is_whole = true;
    runs.clear();
    bytes.clear();
    opened.clear();
    frames.clear();
    while let Some(header) = Header::read(version, &datagram[at..]).filter(|it| it.id == id) {
        let packet = &datagram[at..][..header.end];
        if version.is_initial(packet[0]) {
            *is_whole = left.initials > 0;
            let payload = is_whole.then(|| keys.open(packet, header.number_at, opened));
            let Some(payload) = payload.flatten() else { break };
            find_frames(version, (&opened[..payload.end], payload.start), &mut left.frames, frames);
            if left.frames == 0 {
                *is_whole = false;
                return Some(());
            }
            left.initials -= 1;
        }
        at += header.end;
    }
    frames.sort_unstable();
    for (start, place) in frames.iter().copied().map(Frame::parts) {
        let end = runs.last().map(|(from, at)| from + at.len()).filter(|&end| end >= start);
        if end.is_none() {
            runs.push((start, bytes.len()..bytes.len()));
        }
        bytes.extend_from_slice(opened[place].get(end.unwrap_or(start) - start..).unwrap_or(&[]));
        runs.last_mut().into_iter().for_each(|(_, at)| at.end = bytes.len());
    }
    Some(())
}

struct Header<'a> {
    /// The destination's.
    id: &'a [u8],
    number_at: usize,
    /// That of its packet.
    end: usize,
}

impl<'a> Header<'a> {
    fn read(version: Version, bytes: &'a [u8]) -> Option<Self> {
        let first = *bytes.first().filter(|&first| first & LONG_HEADER != 0)?;
        let rest = &mut bytes.get(VERSION_END..)?;
        let mut take_id = || {
            let len = usize::from(*rest.split_off_first()?);
            rest.split_off(..len).filter(|_| len <= MAX_ID_BYTES)
        };
        let (id, _) = (take_id()?, take_id()?);
        if version.is_initial(first) {
            let _token = take_sized(rest)?;
        }
        let protected = take_sized(rest)?;
        let end = bytes.len() - rest.len();
        Some(Self { id, number_at: end - protected.len(), end })
    }
}

struct Keys {
    secret: Secret,
    label: &'static [u8],
    header: HeaderProtectionKey,
    /// Most packets of another key fail before they need it.
    payload: Option<PayloadKey>,
}

struct PayloadKey {
    bytes: [u8; BLOCK_BYTES],
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
}

impl PayloadKey {
    /// Gives the length of what is left.
    fn open(&self, nonce: [u8; NONCE_LEN], header: &[u8], payload: &mut [u8]) -> Option<usize> {
        let nonce = Nonce::assume_unique_for_key(nonce);
        Some(self.key.open_in_place(nonce, Aad::from(header), payload).ok()?.len())
    }

    /// A header shows only the low bytes of its packet's number, and a server knows the others from earlier packets.
    /// But a tag is a hash that no nonce changes, plus the encrypted nonce. So the tag gives the nonce.
    #[cold]
    fn nonce_of(&self, header: &[u8], sealed: &[u8]) -> Option<[u8; NONCE_LEN]> {
        let (text, &tag) = sealed.split_last_chunk()?;
        let seal = |header: &[u8], text: &mut [u8]| {
            let nonce = Nonce::assume_unique_for_key(self.iv);
            let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), text).ok()?;
            Some(u128::from_le_bytes(tag.as_ref().try_into().ok()?))
        };
        // To seal twice gives the same text back, with its tag under another nonce. The hash of nothing is 0.
        let text = &mut text.to_vec();
        let hash = seal(header, text).and(seal(header, text))? ^ seal(&[], &mut [])?;
        let mut block = (u128::from_le_bytes(tag) ^ hash).to_le_bytes().into();
        Aes128Dec::new(&self.bytes.into()).decrypt_block(&mut block);
        let (nonce, counter) = block.split_first_chunk()?;
        (counter == [0, 0, 0, 1]).then_some(*nonce)
    }
}

impl Keys {
    fn new(version: Version, id: &[u8]) -> Option<Self> {
        let [secret] =
            SALTS[version as usize].extract(id).expand(b"client ", [(b"in", SECRET_BYTES)]);
        let secret = Secret::new(&secret);
        let label: &[u8] = if version == Version::Two { b"quicv2 " } else { b"quic " };
        let [header] = secret.expand(label, [(b"hp", BLOCK_BYTES)]);
        let header = HeaderProtectionKey::new(&AES_128, &header[..BLOCK_BYTES]).ok()?;
        Some(Self { secret, label, header, payload: None })
    }

    /// Adds a packet to `opened`, and gives the place of its payload there.
    fn open(
        &mut self,
        packet: &[u8],
        number_at: usize,
        opened: &mut Vec<u8>,
    ) -> Option<Range<usize>> {
        const RESERVED: u8 = 0x0c;
        let sample = packet.get(number_at + MAX_NUMBER_BYTES..)?.get(..AES_128.sample_len())?;
        let mask = self.header.new_mask(sample).ok()?;
        let first = packet[0] ^ mask[0] & 0x0f;
        (first & RESERVED == 0).then_some(())?;
        if self.payload.is_none() {
            self.payload = Some(self.payload_key()?);
        }
        let (key, mut nonce) = self.payload.as_ref().map(|key| (key, key.iv))?;
        let (start, number_bytes) = (opened.len(), usize::from(first & 3) + 1);
        opened.extend_from_slice(packet);
        let (header, payload) = opened[start..].split_at_mut(number_at + number_bytes);
        header[0] = first;
        let number = header[number_at..].iter_mut().zip(&mask[1..]);
        for ((byte, mask), of_nonce) in number.zip(&mut nonce[NONCE_LEN - number_bytes..]) {
            *byte ^= mask;
            *of_nonce ^= *byte;
        }
        let len = key.open(nonce, header, payload).or_else(|| {
            // A failure leaves zeros.
            payload.copy_from_slice(&packet[header.len()..]);
            key.open(key.nonce_of(header, payload)?, header, payload)
        })?;
        Some(start + header.len()..start + header.len() + len)
    }

    fn payload_key(&self) -> Option<PayloadKey> {
        let [key, iv] = self.secret.expand(self.label, [(b"key", BLOCK_BYTES), (b"iv", NONCE_LEN)]);
        let (bytes, iv) = (*key.first_chunk()?, *iv.first_chunk()?);
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &bytes).ok()?);
        Some(PayloadKey { bytes, key, iv })
    }
}

/// Adds each CRYPTO frame from `start` on. It stops at a frame that it cannot pass.
fn find_frames(
    version: Version,
    (opened, start): (&[u8], usize),
    left: &mut usize,
    frames: &mut Vec<Frame>,
) -> Option<()> {
    let rest = &mut &opened[start..];
    loop {
        *left = left.checked_sub(1)?;
        match take_number(rest)? {
            PADDING => *rest = &rest[run_of(rest, |byte| byte == 0)..],
            PING => {}
            kind @ (ACK | ACK_WITH_COUNTS) => {
                let [_largest, _delay, ranges] = [(); 3].map(|()| take_number(rest));
                for _ in 0..1 + 2 * ranges? + 3 * (kind - ACK) {
                    *left = left.checked_sub(1)?;
                    take_number(rest)?;
                }
            }
            kind if kind == version.crypto_frame() => {
                let (offset, len) = (take_number(rest)?, take_sized(rest)?.len());
                let end = opened.len() - rest.len();
                if len > 0 && offset + len as u64 <= u16::MAX.into() {
                    frames.push(Frame::new(offset as u16, end - len..end));
                }
            }
            _ => return None,
        }
    }
}

/// The two high bits give its length (RFC 9000, 16).
fn take_number(rest: &mut &[u8]) -> Option<u64> {
    let first = *rest.split_off_first()?;
    let more = rest.split_off(..(1 << (first >> 6)) - 1)?;
    Some(more.iter().fold(u64::from(first & 0x3f), |number, &byte| number << 8 | u64::from(byte)))
}

fn take_sized<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = usize::try_from(take_number(rest)?).ok()?;
    rest.split_off(..len)
}
