//! One pass over a segment finds every place at which some pick may start.
//!
//! A protocol describes those places by *marks* of four bytes. All marks are sought at once: each has a bit, and two
//! tables for each of the four bytes give the bits that its halves allow (Teddy, from Hyperscan). So a new
//! pick costs a transfer nothing.

use std::sync::LazyLock;

use crate::Service;

/// The values that each of four bytes in a row may have, in either case. Any may stand where none is given.
pub(crate) type Mark = [&'static [u8]; MARK_BYTES];

const MARK_BYTES: usize = 4;
const BLOCK_BYTES: usize = 64;
/// A block, and the rest of the mark that starts at its last byte.
type Reach = [u8; BLOCK_BYTES + MARK_BYTES - 1];

struct Tables {
    /// For each byte of a mark, the marks that allow each value.
    exact: [[u8; 256]; MARK_BYTES],
    /// The same by a value's low half and by its high half, which allows some more.
    halves: [[[u8; 16]; 2]; MARK_BYTES],
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let mut tables = Tables { exact: [[0; _]; _], halves: [[[0; _]; _]; _] };
    let all = Service::ALL.iter().flat_map(|it| &it.registration().tcp).flat_map(|tcp| tcp.marks);
    for (mark, nth) in all.zip(0..) {
        for (at, values) in mark.iter().enumerate() {
            let is_allowed = |byte: &u8| {
                values.is_empty() || values.iter().any(|it| it.eq_ignore_ascii_case(byte))
            };
            for byte in (0..=u8::MAX).filter(is_allowed).map(usize::from) {
                // Marks that share a bit only find more.
                let bit = 1 << (nth % u8::BITS);
                tables.exact[at][byte] |= bit;
                tables.halves[at][0][byte % 16] |= bit;
                tables.halves[at][1][byte / 16] |= bit;
            }
        }
    }
    tables
});

/// What a pass has found in a segment.
pub(crate) struct Scan<'a> {
    pub bytes: &'a [u8],
    line_ends: &'a [u32],
    marked: &'a [u32],
    /// Whether it has two zeros in a row. Few segments of ciphertext have.
    pub has_small_number: bool,
}

impl Scan<'_> {
    #[inline(always)]
    pub fn line_ends(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.line_ends.iter().map(|&at| at as usize)
    }

    /// Each place at which any protocol's mark starts, with its bytes.
    #[inline(always)]
    pub fn marked(&self) -> impl Iterator<Item = (usize, [u8; MARK_BYTES])> {
        self.marked
            .iter()
            .filter_map(|&at| Some((at as usize, *self.bytes[at as usize..].first_chunk()?)))
    }
}

/// Room to scan in.
#[derive(Default)]
pub(crate) struct Scanner {
    line_ends: Vec<u32>,
    marked: Vec<u32>,
}

/// A bit for each byte of a block.
#[derive(Clone, Copy, Default)]
struct Found {
    line_ends: u64,
    zeros: u64,
    /// It may have too many.
    marks: u64,
}

impl Scanner {
    /// Those of the segment that it has scanned last.
    #[inline(always)]
    pub fn line_ends(&self) -> impl Iterator<Item = usize> {
        self.line_ends.iter().map(|&at| at as usize)
    }

    #[inline]
    pub fn scan<'a>(&'a mut self, bytes: &'a [u8]) -> Scan<'a> {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: this processor has the features.
        unsafe {
            if is_x86_feature_detected!("avx512bw") {
                return x86::scan_512(self, bytes);
            } else if is_x86_feature_detected!("avx2") {
                return x86::scan_256(self, bytes);
            }
        }
        self.scan_by(bytes, |block| find_plainly(&TABLES, block))
    }

    #[inline(always)]
    fn scan_by<'a>(&'a mut self, bytes: &'a [u8], find: impl Fn(&Reach) -> Found) -> Scan<'a> {
        let Self { line_ends, marked } = self;
        line_ends.clear();
        marked.clear();
        let (mut pairs, mut last_zero) = (0, 0);
        for start in (0..bytes.len()).step_by(BLOCK_BYTES) {
            let mut found = match bytes[start..].first_chunk() {
                Some(block) => find(block),
                None => {
                    // No line end, and no zero.
                    let mut padded = [1; _];
                    padded[..bytes.len() - start].copy_from_slice(&bytes[start..]);
                    find(&padded)
                }
            };
            pairs |= found.zeros & (found.zeros << 1 | last_zero);
            last_zero = found.zeros >> (BLOCK_BYTES - 1);
            append(line_ends, start, found.line_ends);
            while found.marks != 0 {
                let at = start + found.marks.trailing_zeros() as usize;
                marked.extend(
                    bytes
                        .get(at..)
                        .and_then(<[u8]>::first_chunk)
                        .filter(|it| TABLES.has(it))
                        .map(|_| at as u32),
                );
                found.marks &= found.marks - 1;
            }
        }
        Scan { bytes, line_ends, marked, has_small_number: pairs != 0 }
    }
}

/// Adds the places of a block's bits. Whether noise has none, one or two is a coin toss, so those take no branch.
#[inline(always)]
fn append(places: &mut Vec<u32>, start: usize, mut bits: u64) {
    let len = places.len() + bits.count_ones() as usize;
    loop {
        places.extend([(); 2].map(|()| {
            let place = start as u32 + bits.trailing_zeros();
            bits &= bits.wrapping_sub(1);
            place
        }));
        if bits == 0 {
            return places.truncate(len);
        }
    }
}

impl Tables {
    #[inline(always)]
    fn has(&self, bytes: &[u8; MARK_BYTES]) -> bool {
        self.exact
            .iter()
            .zip(bytes)
            .fold(u8::MAX, |all, (by_value, &byte)| all & by_value[usize::from(byte)])
            != 0
    }
}

fn find_plainly(tables: &Tables, block: &Reach) -> Found {
    let mut found = Found::default();
    for (at, bytes) in block.windows(MARK_BYTES).filter_map(<[u8]>::first_chunk).enumerate() {
        found.line_ends |= u64::from(bytes[0] == b'\n') << at;
        found.zeros |= u64::from(bytes[0] == 0) << at;
        found.marks |= u64::from(tables.has(bytes)) << at;
    }
    found
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{Found, MARK_BYTES, Reach, Scan, Scanner, TABLES};

    #[target_feature(enable = "avx512bw,bmi1,popcnt")]
    pub fn scan_512<'a>(scanner: &'a mut Scanner, bytes: &'a [u8]) -> Scan<'a> {
        // SAFETY: each table has 16 bytes.
        let load = |table: [u8; 16]| {
            _mm512_broadcast_i32x4(unsafe { _mm_loadu_si128(table.as_ptr().cast()) })
        };
        let tables = TABLES.halves.map(|halves| halves.map(load));
        scanner.scan_by(bytes, |block: &Reach| {
            // SAFETY: a vector's bytes follow each of a mark's first places.
            let from = |at: usize| unsafe { _mm512_loadu_si512(block.as_ptr().add(at).cast()) };
            let (low_half, mut marks) = (_mm512_set1_epi8(0xf), _mm512_set1_epi8(-1));
            for (at, [low, high]) in (0..MARK_BYTES).zip(tables) {
                let low = _mm512_shuffle_epi8(low, _mm512_and_si512(from(at), low_half));
                let high = _mm512_shuffle_epi8(
                    high,
                    _mm512_and_si512(_mm512_srli_epi16(from(at), 4), low_half),
                );
                marks = _mm512_and_si512(marks, _mm512_and_si512(low, high));
            }
            Found {
                line_ends: _mm512_cmpeq_epi8_mask(from(0), _mm512_set1_epi8(b'\n' as i8)),
                zeros: _mm512_testn_epi8_mask(from(0), from(0)),
                marks: _mm512_test_epi8_mask(marks, marks),
            }
        })
    }

    #[target_feature(enable = "avx2,bmi1,popcnt")]
    pub fn scan_256<'a>(scanner: &'a mut Scanner, bytes: &'a [u8]) -> Scan<'a> {
        // SAFETY: each table has 16 bytes.
        let load = |table: [u8; 16]| {
            _mm256_broadcastsi128_si256(unsafe { _mm_loadu_si128(table.as_ptr().cast()) })
        };
        let tables = TABLES.halves.map(|halves| halves.map(load));
        scanner.scan_by(bytes, |block: &Reach| {
            let mut found = Found::default();
            for start in [0, 32] {
                // SAFETY: a vector's bytes follow each of a mark's first places, in either half.
                let from = |at: usize| unsafe {
                    _mm256_loadu_si256(block.as_ptr().add(start + at).cast())
                };
                let (low_half, mut marks) = (_mm256_set1_epi8(0xf), _mm256_set1_epi8(-1));
                for (at, [low, high]) in (0..MARK_BYTES).zip(tables) {
                    let low = _mm256_shuffle_epi8(low, _mm256_and_si256(from(at), low_half));
                    let high = _mm256_shuffle_epi8(
                        high,
                        _mm256_and_si256(_mm256_srli_epi16(from(at), 4), low_half),
                    );
                    marks = _mm256_and_si256(marks, _mm256_and_si256(low, high));
                }
                let equal = |bytes, value: u8| {
                    _mm256_movemask_epi8(_mm256_cmpeq_epi8(bytes, _mm256_set1_epi8(value as i8)))
                        as u32
                };
                found.line_ends |= u64::from(equal(from(0), b'\n')) << start;
                found.zeros |= u64::from(equal(from(0), 0)) << start;
                found.marks |= u64::from(!equal(marks, 0)) << start;
            }
            found
        })
    }
}

#[test]
fn every_width_finds_what_a_plain_search_does() {
    let words: [&[u8]; 10] = [
        b"\n",
        b"\0",
        b"HTTP",
        b"GeT /",
        b" ok\r",
        b"\xfeSMB",
        b"\x02\x01",
        b"\x04",
        b"auth ",
        b"x",
    ];
    let (rng, mut marks) = (&mut fastrand::Rng::with_seed(1), 0);
    for count in 0..3000 {
        let bytes =
            Vec::from_iter((0..count % 150).flat_map(|_| words[rng.usize(..words.len())]).copied());
        let places = |test: &dyn Fn(&[u8]) -> bool| {
            Vec::from_iter((0..bytes.len() as u32).filter(|&at| test(&bytes[at as usize..])))
        };
        let expected = (
            places(&|rest| rest[0] == b'\n'),
            places(&|rest| rest.first_chunk().is_some_and(|it| TABLES.has(it))),
            !places(&|rest| rest.starts_with(&[0, 0])).is_empty(),
        );
        let check = |scan: Scan| {
            assert_eq!((scan.line_ends.into(), scan.marked.into(), scan.has_small_number), expected)
        };
        let scanner = &mut Scanner::default();
        check(scanner.scan(&bytes));
        check(scanner.scan_by(&bytes, |block| find_plainly(&TABLES, block)));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: this processor has the feature.
            check(unsafe { x86::scan_256(scanner, &bytes) });
        }
        marks += expected.1.len();
    }
    assert!(marks > 10_000, "{marks}");
}
