//! The names and answers of flows. They lie in a row, in which nothing is freed: a block for each would cost a
//! wait for memory whenever it is made, measured or dropped.

use std::net::IpAddr;

use seine_model::Addr;

const LENGTH_BITS: u32 = 12;
/// More than a name and all its answers can have.
const MOST_BYTES: usize = (1 << LENGTH_BITS) - 1;

/// A name, and then any addresses, each after a space. From the high end: its place, its name's length and its own.
#[derive(Clone, Copy, Default)]
pub struct Text(u64);

impl Text {
    #[inline(always)]
    fn new(at: usize, name_len: usize, len: usize) -> Self {
        debug_assert!(name_len <= len && len <= MOST_BYTES);
        let word = ((at << LENGTH_BITS | name_len) << LENGTH_BITS | len) as u64;
        Self(if len == 0 { 0 } else { word })
    }

    #[inline(always)]
    fn at(self) -> usize {
        (self.0 >> (2 * LENGTH_BITS)) as usize
    }

    #[inline(always)]
    fn name_len(self) -> usize {
        (self.0 >> LENGTH_BITS) as usize & MOST_BYTES
    }

    #[inline(always)]
    pub fn len(self) -> usize {
        self.0 as usize & MOST_BYTES
    }

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline(always)]
    pub fn without_answers(self) -> Self {
        Self::new(self.at(), self.name_len(), self.name_len())
    }
}

#[derive(Default)]
pub struct Texts(String);

impl Texts {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    pub fn prefetch(&self, text: Text) {
        seine_model::prefetch(self.0.as_ptr().wrapping_add(text.at()));
    }

    #[inline(always)]
    pub fn whole(&self, text: Text) -> &str {
        &self.0[text.at()..text.at() + text.len()]
    }

    /// Its name, and its answers.
    #[inline(always)]
    pub fn parts(&self, text: Text) -> (&str, &str) {
        let (name, rest) = self.whole(text).split_at(text.name_len());
        (name, rest.get(1..).unwrap_or(""))
    }

    /// Takes one that [`Self::whole`] gave.
    pub fn add_whole(&mut self, whole: &str) -> Text {
        let (at, whole) = (self.len(), &whole[..whole.floor_char_boundary(MOST_BYTES)]);
        self.0.push_str(whole);
        Text::new(at, whole.find(' ').unwrap_or(whole.len()), whole.len())
    }

    #[inline(always)]
    pub fn add_copy(&mut self, others: &Self, text: Text) -> Text {
        let at = self.len();
        self.0.push_str(others.whole(text));
        Text::new(at, text.name_len(), text.len())
    }

    /// Takes a name as a record has it, unless it is empty, or that of the `known` text.
    pub fn add_name(&mut self, name: &[u8], known: Text) -> Option<Text> {
        let (at, name) = (self.len(), name.strip_suffix(b".").unwrap_or(name));
        let is_plain = |byte: &u8| byte.is_ascii_graphic() & (*byte != b'\\');
        if name.iter().fold(true, |all, byte| all & is_plain(byte)) {
            self.0.push_str(str::from_utf8(name).ok()?);
        } else {
            for byte in name {
                match is_plain(byte) {
                    true => self.0.push(char::from(*byte)),
                    false => self.0.push_str(&format!("\\x{byte:02x}")),
                }
            }
        }
        self.0[at..].make_ascii_lowercase();
        let len = (self.len() - at).min(MOST_BYTES);
        let is_new = len > 0 && self.0[at..] != *self.parts(known).0;
        self.0.truncate(if is_new { at + len } else { at });
        is_new.then(|| Text::new(at, len, len))
    }

    /// Gives a text that also has those of the addresses which this one lacks.
    pub fn add_answers(&mut self, text: Text, addresses: impl Iterator<Item = Addr>) -> Text {
        let at = self.len();
        self.0.extend_from_within(text.at()..text.at() + text.len());
        let known = at + text.name_len()..self.len();
        for address in addresses {
            let start = self.len();
            self.0.push(' ');
            put_address(&mut self.0, address);
            let new = &self.0[start + 1..];
            let is_known =
                !known.is_empty() && self.0[known.clone()].split(' ').any(|it| it == new);
            if is_known || self.len() - at > MOST_BYTES {
                self.0.truncate(start);
            }
        }
        Text::new(at, text.name_len(), self.len() - at)
    }
}

/// As `Display` does, in a tenth of the time.
fn put_address(out: &mut String, address: Addr) {
    let digit = |number: u16| char::from(b"0123456789abcdef"[usize::from(number % 16)] & 0x7f);
    match IpAddr::from(address) {
        IpAddr::V4(address) => {
            for byte in address.octets().map(u16::from) {
                let digits = [byte / 100, byte / 10 % 10, byte % 10];
                let zeros = usize::from(byte < 100) + usize::from(byte < 10);
                digits[zeros..].iter().for_each(|&it| out.push(digit(it)));
                out.push('.');
            }
        }
        IpAddr::V6(address) => {
            let groups = address.segments();
            let zeros_at =
                |at: usize| at..at + groups[at..].iter().take_while(|it| **it == 0).count();
            let longest = (0..groups.len()).rev().map(zeros_at).max_by_key(ExactSizeIterator::len);
            let omitted = longest.filter(|it| it.len() > 1).unwrap_or(0..0);
            for (at, group) in groups.into_iter().enumerate() {
                if !omitted.contains(&at) {
                    let shifts = (0..=(group | 1).ilog2() / 4).rev();
                    shifts.for_each(|shift| out.push(digit(group >> (4 * shift))));
                    out.push(':');
                } else if at == omitted.start {
                    out.push_str(if at == 0 { "::" } else { ":" });
                }
            }
            if omitted.end == groups.len() {
                return;
            }
        }
    }
    out.pop();
}

#[test]
fn addresses_are_written_as_the_standard_library_writes_them() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for _ in 0..20_000 {
        let group = |all: u128, _| all << 16 | u128::from(rng.u16(..)) >> rng.u32(..32);
        let wide = Addr((0..8).fold(0, group));
        for address in [wide, Addr::v4(rng.u32(..)), Addr(0)] {
            let mut text = String::new();
            put_address(&mut text, address);
            assert_eq!(text, address.to_string());
        }
    }
}
