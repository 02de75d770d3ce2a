//! Seals a client's Initial packets of QUIC. It shares no code with the reader that opens them.

use std::ops::Range;

use fastrand::Rng;
use ring::aead::quic::{AES_128, HeaderProtectionKey};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::hmac::{HMAC_SHA256, Key, sign};

pub const VERSION_1: u32 = 1;
pub const VERSION_2: u32 = 0x6b33_43cf;
const DATAGRAM_BYTES: usize = 1_250;
const TAG_BYTES: usize = 16;

#[derive(Clone)]
pub struct Initial {
    pub version: u32,
    /// The destination's, which also gives the keys.
    pub id: Vec<u8>,
    pub token: Vec<u8>,
    pub number: u16,
    /// The higher bytes of that, which no header shows.
    pub unsent_number: u32,
}

impl Initial {
    pub fn new(id: u64) -> Self {
        Self {
            version: VERSION_1,
            id: id.to_be_bytes().into(),
            token: Vec::new(),
            number: 0,
            unsent_number: 0,
        }
    }

    /// One packet, padded to fill a datagram.
    pub fn datagram(&self, frames: &[u8]) -> Vec<u8> {
        let room = DATAGRAM_BYTES - self.header(0).len() - TAG_BYTES;
        self.packet(&[frames, &vec![0; room.saturating_sub(frames.len())]].concat())
    }

    /// One whose keys come from another ID than its header has.
    pub fn acknowledgement(&self) -> Vec<u8> {
        let mut datagram = self.datagram(&[2, 0, 0, 0, 0]);
        datagram[6] ^= 1;
        datagram
    }

    pub fn packet(&self, frames: &[u8]) -> Vec<u8> {
        let (salt, prefix) = match self.version {
            VERSION_2 => ((0x0ded_e3de, 0xf700_a6db_8193_81be_6e26_9dcb_f9bd_2ed9), "quicv2"),
            _ => ((0x3876_2cf7, 0xf559_34b3_4d17_9ae6_a4c8_0cad_ccbb_7f0a), "quic"),
        };
        let salt = [&u32::to_be_bytes(salt.0)[..], &u128::to_be_bytes(salt.1)].concat();
        let secret =
            expand(sign(&Key::new(HMAC_SHA256, &salt), &self.id).as_ref(), "client in", 32);
        let [key, mut nonce, mask_key] = [("key", 16), ("iv", 12), ("hp", 16)]
            .map(|(label, len)| expand(&secret, &format!("{prefix} {label}"), len));
        let number = u64::from(self.unsent_number) << 16 | u64::from(self.number);
        nonce[4..].iter_mut().zip(number.to_be_bytes()).for_each(|(byte, it)| *byte ^= it);
        let (mut header, mut sealed) = (self.header(frames.len()), frames.to_vec());
        let nonce = Nonce::try_assume_unique_for_key(&nonce).expect("it has 12 bytes");
        LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key).expect("it has 16 bytes"))
            .seal_in_place_append_tag(nonce, Aad::from(&header), &mut sealed)
            .expect("a packet is short");
        let mask = HeaderProtectionKey::new(&AES_128, &mask_key)
            .and_then(|key| key.new_mask(&sealed[2..18]))
            .expect("a packet has two bytes of frames");
        header[0] ^= mask[0] & 0x0f;
        header.iter_mut().rev().zip([mask[2], mask[1]]).for_each(|(byte, mask)| *byte ^= mask);
        [header, sealed].concat()
    }

    fn header(&self, frames_bytes: usize) -> Vec<u8> {
        let first = if self.version == VERSION_2 { 0xd1 } else { 0xc1 };
        let parts: [&[u8]; _] = [
            &[first],
            &self.version.to_be_bytes(),
            &[self.id.len() as u8],
            &self.id,
            &[0],
            &number(self.token.len()),
            &self.token,
            &number(2 + frames_bytes + TAG_BYTES),
            &self.number.to_be_bytes(),
        ];
        parts.concat()
    }
}

fn expand(secret: &[u8], label: &str, len: usize) -> Vec<u8> {
    let label = format!("tls13 {label}");
    let info = [&[0, len as u8, label.len() as u8], label.as_bytes(), &[0, 1]].concat();
    sign(&Key::new(HMAC_SHA256, secret), &info).as_ref()[..len].into()
}

fn number(value: usize) -> [u8; 2] {
    (0x4000 | value as u16).to_be_bytes()
}

/// A ClientHello with keys of these lengths before its name and after it, and the place of the name.
pub fn hello(name: &str, key_bytes: [usize; 2], rng: &mut Rng) -> (Vec<u8>, Range<usize>) {
    let sized = |bytes: &[u8]| [&(bytes.len() as u16).to_be_bytes(), bytes].concat();
    let mut noise = |len| Vec::from_iter((0..len).map(|_| rng.u8(..)));
    let [before, after] = key_bytes.map(|len| [&[0x0a, 0x0a], &sized(&noise(len))[..]].concat());
    let names = sized(&sized(&[&[0], &sized(name.as_bytes())[..]].concat()));
    let extensions = sized(&[&before[..], &[0, 0], &names, &after].concat());
    let body = [&[3, 3], &noise(32)[..], &[0, 0, 2, 0x13, 1, 1, 0], &extensions].concat();
    let hello = [&[1, 0], &sized(&body)[..]].concat();
    let name_end = hello.len() - after.len();
    (hello, name_end - name.len()..name_end)
}

pub fn crypto_frame(hello: &[u8], run: Range<usize>) -> Vec<u8> {
    [&[6], &number(run.start)[..], &number(run.len()), &hello[run]].concat()
}

/// Carries these runs of a hello in more frames, in no order, between pings and padding.
pub fn shuffled_frames(hello: &[u8], runs: &[Range<usize>], rng: &mut Rng) -> Vec<u8> {
    let mut frames = vec![vec![1], vec![0; rng.usize(2..9)]];
    for run in runs {
        let mut cuts =
            [run.start, rng.usize(run.start..=run.end), rng.usize(run.start..=run.end), run.end];
        cuts.sort_unstable();
        frames.extend(cuts.windows(2).map(|cut| crypto_frame(hello, cut[0]..cut[1])));
    }
    rng.shuffle(&mut frames);
    frames.concat()
}
