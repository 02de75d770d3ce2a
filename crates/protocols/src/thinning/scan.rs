//! One pass over a segment finds every place at which some pick may start.
//!
//! A protocol describes those places by *marks* of four bytes. All marks are sought at once: each has a bit, and a
//! table for each of the four bytes gives the bits that its value allows (Teddy, from Hyperscan). So a new
//! pick costs a transfer nothing. Line ends are sifted alike, by the four bytes around each.

use std::hint::select_unpredictable;
use std::sync::LazyLock;

use super::segment::LOGIN_LINES;
use crate::Service;

/// The values that each of four bytes in a row may have, in either case. Any may stand where none is given.
pub(crate) type Mark = [&'static [u8]; MARK_BYTES];

const MARK_BYTES: usize = 4;
const BLOCK_BYTES: usize = 64;
/// So many blocks are searched in a row, with no branch on what they hold.
const RUN_BLOCKS: usize = u32::BITS as usize;
/// A block, and the rest of the mark that starts at its last byte.
type Reach = [u8; BLOCK_BYTES + MARK_BYTES - 1];

#[repr(C, align(64))]
struct Tables {
    /// For each byte of a mark, the marks that allow each value.
    exact: [[u8; 256]; MARK_BYTES],
    /// The same by a value's seven low bits, which allows some more.
    folded: [[u8; 128]; MARK_BYTES],
    /// And by its low half and its high half.
    halves: [[[u8; 16]; 2]; MARK_BYTES],
    /// As the first, for the marks of line ends.
    of_lines: [[u32; 256]; MARK_BYTES],
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let (exact, folded, halves, of_lines) =
        ([[0; _]; _], [[0; _]; _], [[[0; _]; _]; _], [[0; _]; _]);
    let mut tables = Tables { exact, folded, halves, of_lines };
    let protocols = || Service::ALL.iter().flat_map(|it| &it.registration().tcp);
    // Marks that share a bit only find more.
    for (mark, nth) in protocols().flat_map(|tcp| tcp.marks).zip(0..) {
        for (at, byte) in places_and_values(allowed_by(mark)) {
            let bit = 1 << (nth % u8::BITS);
            tables.exact[at][byte] |= bit;
            tables.folded[at][byte % 128] |= bit;
            tables.halves[at][0][byte % 16] |= bit;
            tables.halves[at][1][byte / 16] |= bit;
        }
    }
    let of_logins = LOGIN_LINES.beginnings().into_iter().map(|[a, b, c]| [[true; _], a, b, c]);
    let of_picks = protocols().flat_map(|tcp| tcp.line_marks).map(allowed_by);
    for (allowed, nth) in of_picks.chain(of_logins).zip(0..) {
        for (at, byte) in places_and_values(allowed) {
            tables.of_lines[at][byte] |= 1 << (nth % u32::BITS);
        }
    }
    tables
});

fn allowed_by(mark: &Mark) -> [[bool; 256]; MARK_BYTES] {
    mark.map(|values| {
        let mut allowed = [values.is_empty(); _];
        for byte in values.iter().flat_map(|it| [it.to_ascii_lowercase(), it.to_ascii_uppercase()])
        {
            allowed[usize::from(byte)] = true;
        }
        allowed
    })
}

fn places_and_values(allowed: [[bool; 256]; MARK_BYTES]) -> impl Iterator<Item = (usize, usize)> {
    let all = (0..MARK_BYTES).flat_map(|at| (0..256).map(move |byte| (at, byte)));
    all.filter(move |&(at, byte)| allowed[at][byte])
}

/// What a pass has found in a segment.
pub(crate) struct Scan<'a> {
    pub bytes: &'a [u8],
    pub first_line_end: Option<usize>,
    pub last_line_end: Option<usize>,
    line_ends: &'a [u32],
    marked: &'a [u32],
    /// Whether it has two zeros in a row. Few segments of ciphertext have.
    pub has_small_number: bool,
}

impl Scan<'_> {
    /// Those that any protocol's marks of lines allow, that may lead to a login's line, or that an edge is near.
    #[inline(always)]
    pub fn line_ends(&self) -> impl Iterator<Item = usize> {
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
    #[cfg(test)]
    gives_all_line_ends: bool,
}

/// A bit for each byte of a block.
#[derive(Clone, Copy, Default)]
struct Found {
    line_ends: u64,
    /// Any bit stands for two zeros in a row.
    small_numbers: u64,
    /// It may have too many. Vectors pass over the first byte, which tells least.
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
        // SAFETY: this processor has the features. All with the first have the others.
        unsafe {
            if is_x86_feature_detected!("avx512vbmi") {
                return x86::scan_512(self, bytes);
            } else if is_x86_feature_detected!("avx2") {
                return x86::scan_256(self, bytes);
            }
        }
        self.scan_plainly(bytes)
    }

    #[inline(never)]
    fn scan_plainly<'a>(&'a mut self, bytes: &'a [u8]) -> Scan<'a> {
        let find = |block: &Reach| find_plainly(&TABLES, block);
        self.scan_by(bytes, &TABLES, find, |rest| find(&padded(rest)))
    }

    /// `find_last` takes what is too short for `find`.
    #[inline(always)]
    fn scan_by<'a>(
        &'a mut self,
        bytes: &'a [u8],
        tables: &Tables,
        find: impl Fn(&Reach) -> Found,
        find_last: impl Fn(&[u8]) -> Found,
    ) -> Scan<'a> {
        self.line_ends.clear();
        self.marked.clear();
        let (mut first, mut last, mut small_numbers) = (usize::MAX, usize::MAX, 0);
        for start in (0..bytes.len()).step_by(RUN_BLOCKS * BLOCK_BYTES) {
            let (mut line_ends, mut marks) = ([0; RUN_BLOCKS], [0; RUN_BLOCKS]);
            let (mut rest, mut nth) = (&bytes[start..], 0);
            while nth < RUN_BLOCKS
                && let Some(block) = rest.first_chunk()
            {
                let found = find(block);
                (line_ends[nth], marks[nth]) = (found.line_ends, found.marks);
                small_numbers |= found.small_numbers;
                (rest, nth) = (&rest[BLOCK_BYTES..], nth + 1);
            }
            while nth < RUN_BLOCKS && !rest.is_empty() {
                let found = find_last(rest);
                (line_ends[nth], marks[nth]) = (found.line_ends, found.marks);
                small_numbers |= found.small_numbers;
                (rest, nth) = (rest.get(BLOCK_BYTES..).unwrap_or_default(), nth + 1);
            }
            for at in SetBits::of(&mut line_ends).map(|at| start + at) {
                (first, last) = (first.min(at), at);
                let around = bytes.get(at.wrapping_sub(1)..).and_then(<[u8]>::first_chunk);
                let is_marked = around.is_none_or(|it| tables.has_line_end(it));
                #[cfg(test)]
                let is_marked = is_marked || self.gives_all_line_ends;
                if is_marked {
                    self.line_ends.push(at as u32);
                }
            }
            for at in SetBits::of(&mut marks).map(|at| start + at) {
                if bytes.get(at..).and_then(<[u8]>::first_chunk).is_some_and(|it| tables.has(it)) {
                    self.marked.push(at as u32);
                }
            }
        }
        let (Self { line_ends, marked, .. }, has_any) = (self, first != usize::MAX);
        let (first_line_end, last_line_end) = (has_any.then_some(first), has_any.then_some(last));
        let has_small_number = small_numbers != 0;
        Scan { bytes, first_line_end, last_line_end, line_ends, marked, has_small_number }
    }
}

/// With no line end, and no zero.
#[inline(always)]
fn padded(rest: &[u8]) -> Reach {
    let mut padded = [1; _];
    padded[..rest.len()].copy_from_slice(rest);
    padded
}

/// Gives the places of a run's bits. How many a block has is a coin toss, so only the last takes a branch.
struct SetBits<'a> {
    blocks: &'a mut [u64; RUN_BLOCKS],
    /// A bit for each block that has any left.
    left: u32,
}

impl<'a> SetBits<'a> {
    #[inline(always)]
    fn of(blocks: &'a mut [u64; RUN_BLOCKS]) -> Self {
        let mut left = 0;
        for (nth, &bits) in blocks.iter().enumerate() {
            left |= u32::from(bits != 0) << nth;
        }
        Self { blocks, left }
    }
}

impl Iterator for SetBits<'_> {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let nth = std::num::NonZero::new(self.left)?.trailing_zeros() as usize;
        let bits = self.blocks[nth];
        self.blocks[nth] = bits & bits.wrapping_sub(1);
        self.left =
            select_unpredictable(self.blocks[nth] == 0, self.left & (self.left - 1), self.left);
        Some(nth * BLOCK_BYTES + bits.trailing_zeros() as usize)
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

    #[inline(always)]
    fn has_line_end(&self, &[before, _, a, b, c]: &[u8; MARK_BYTES + 1]) -> bool {
        let marks = |at: usize, byte: u8| self.of_lines[at][usize::from(byte)];
        marks(0, before) & marks(1, a) & marks(2, b) & marks(3, c) != 0
    }
}

fn find_plainly(tables: &Tables, block: &Reach) -> Found {
    let mut found = Found::default();
    for (at, bytes) in block.windows(MARK_BYTES).filter_map(<[u8]>::first_chunk).enumerate() {
        found.line_ends |= u64::from(bytes[0] == b'\n') << at;
        found.small_numbers |= u64::from(bytes[0] | bytes[1] == 0) << at;
        found.marks |= u64::from(tables.has(bytes)) << at;
    }
    found
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{Found, MARK_BYTES, Reach, Scan, Scanner, TABLES, padded};

    #[target_feature(enable = "avx512bw,avx512vbmi,bmi1,bmi2")]
    pub fn scan_512<'a>(scanner: &'a mut Scanner, bytes: &'a [u8]) -> Scan<'a> {
        let tables = &*TABLES;
        let find = |[first, second, third, fourth]: [__m512i; MARK_BYTES]| {
            let marks = |at: usize, bytes| {
                let table = tables.folded[at].as_ptr().cast::<__m512i>();
                // SAFETY: each table has the bytes of two vectors.
                let (low, high) =
                    unsafe { (table.read_unaligned(), table.add(1).read_unaligned()) };
                _mm512_permutex2var_epi8(low, bytes, high)
            };
            let pair = _mm512_or_si512(first, second);
            Found {
                line_ends: _mm512_cmpeq_epi8_mask(first, _mm512_set1_epi8(b'\n' as i8)),
                small_numbers: _mm512_testn_epi8_mask(pair, pair),
                marks: _mm512_test_epi8_mask(
                    marks(1, second),
                    _mm512_and_si512(marks(2, third), marks(3, fourth)),
                ),
            }
        };
        let find_whole = |block: &Reach| {
            // SAFETY: a vector's bytes follow each of a mark's first places.
            let from = |at: usize| unsafe { _mm512_loadu_si512(block.as_ptr().add(at).cast()) };
            find([from(0), from(1), from(2), from(3)])
        };
        let find_last = |rest: &[u8]| {
            let from = |at: usize| {
                let own = _bzhi_u64(u64::MAX, rest.len().saturating_sub(at) as u32);
                let start = rest.as_ptr().wrapping_add(at).cast();
                // SAFETY: it reads only the bytes of the mask, which are no more than are left.
                unsafe { _mm512_mask_loadu_epi8(_mm512_set1_epi8(1), own, start) }
            };
            find([from(0), from(1), from(2), from(3)])
        };
        scanner.scan_by(bytes, tables, find_whole, find_last)
    }

    #[target_feature(enable = "avx2,bmi1,bmi2")]
    pub fn scan_256<'a>(scanner: &'a mut Scanner, bytes: &'a [u8]) -> Scan<'a> {
        let tables = &*TABLES;
        let look_up = |table: &[u8; 16], halves| {
            // SAFETY: each table has 16 bytes.
            let table = unsafe { _mm_loadu_si128(table.as_ptr().cast()) };
            let halves = _mm256_and_si256(halves, _mm256_set1_epi8(0xf));
            _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(table), halves)
        };
        let find = |block: &Reach| {
            let mut found = Found::default();
            for start in [0, 32] {
                // SAFETY: a vector's bytes follow each of a mark's first places, in either half.
                let from = |at: usize| unsafe {
                    _mm256_loadu_si256(block.as_ptr().add(start + at).cast())
                };
                let mut marks = _mm256_set1_epi8(-1);
                for at in 1..MARK_BYTES {
                    let [low, high] = &tables.halves[at];
                    let high = look_up(high, _mm256_srli_epi16(from(at), 4));
                    marks = _mm256_and_si256(marks, _mm256_and_si256(look_up(low, from(at)), high));
                }
                let equal = |bytes, value: u8| {
                    _mm256_movemask_epi8(_mm256_cmpeq_epi8(bytes, _mm256_set1_epi8(value as i8)))
                        as u32
                };
                found.line_ends |= u64::from(equal(from(0), b'\n')) << start;
                found.small_numbers |= u64::from(equal(_mm256_or_si256(from(0), from(1)), 0));
                found.marks |= u64::from(!equal(marks, 0)) << start;
            }
            found
        };
        scanner.scan_by(bytes, tables, find, |rest| find(&padded(rest)))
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
        let bytes = Vec::from_iter(
            (0..count % 150 * (1 + count / 2850 * 15))
                .flat_map(|_| words[rng.usize(..words.len())])
                .copied(),
        );
        let places = |test: &dyn Fn(&[u8]) -> bool| {
            Vec::from_iter((0..bytes.len() as u32).filter(|&at| test(&bytes[at as usize..])))
        };
        let line_ends = places(&|rest| rest[0] == b'\n');
        let expected = (
            [line_ends.first(), line_ends.last()].map(|it| it.map(|&at| at as usize)),
            line_ends.clone(),
            places(&|rest| rest.first_chunk().is_some_and(|it| TABLES.has(it))),
            !places(&|rest| rest.starts_with(&[0, 0])).is_empty(),
        );
        let check = |scan: Scan| {
            let Scan { first_line_end, last_line_end, line_ends, marked, has_small_number, .. } =
                scan;
            let edges = [first_line_end, last_line_end];
            assert_eq!((edges, line_ends.into(), marked.into(), has_small_number), expected)
        };
        let scanner = &mut Scanner { gives_all_line_ends: true, ..Scanner::default() };
        check(scanner.scan(&bytes));
        check(scanner.scan_plainly(&bytes));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: this processor has the feature.
            check(unsafe { x86::scan_256(scanner, &bytes) });
        }
        marks += expected.2.len();
    }
    assert!(marks > 10_000, "{marks}");
}

#[test]
fn the_line_ends_that_it_leaves_out_change_no_pick() {
    use super::ports::PORTS;
    use super::{Kept, segment};

    let words = b"\n|\n|\n|\n|\r\n|\r|\r| |\t|;|:|0|5|a|F|c|o|t|r|u|p|x|\x90|\xf4|\"|\\|.|+|-|{12}|{3+}|ontent-length|\
        ransfer-encoding: chunked|uthorization|roxy-authorization: x|Host:|hOST :|USER |PA|SS |DATA|NOOP |230 |535-|+OK|-ERR|\
        CSeq :|WWW-Authenticate: Digest|Last login|Welcome|*2\r\n$4\r\nAUTH|auth x|HELLO 3";
    let (words, rng) =
        (Vec::from_iter(words.split(|&it| it == b'|')), &mut fastrand::Rng::with_seed(1));
    let mut scanners =
        [true, false].map(|all| Scanner { gives_all_line_ends: all, ..Scanner::default() });
    let (mut whole, mut left_out) = (0, 0);
    for _ in 0..200_000 {
        let mut bytes = vec![0x90; 300];
        bytes.extend((0..rng.u8(..14)).flat_map(|_| words[rng.usize(..words.len())]));
        bytes.extend(&[0x90; 20][..rng.usize(..2) * 20]);
        let [all, sifted] = scanners.each_mut().map(|scanner| {
            let [mut picks, mut hosts] = [vec![], vec![]];
            let shows_login = segment::shows_login(&bytes, scanner, &mut picks);
            crate::http::keep_hosts(
                &bytes,
                scanner.line_ends(),
                &mut Kept::new(&mut hosts, bytes.len()),
            );
            let kept = &mut Kept::new(&mut picks, bytes.len());
            let is_whole = segment::keep(PORTS.of([5000, 5001]), &bytes, scanner, kept);
            (is_whole, shows_login, picks, hosts)
        });
        assert_eq!(all, sifted, "{}", bytes[300..].escape_ascii());
        whole += usize::from(all.0);
        left_out += scanners[0].line_ends.len() - scanners[1].line_ends.len();
    }
    assert!(whole > 10_000 && left_out > 20_000, "{whole} {left_out}");
}
