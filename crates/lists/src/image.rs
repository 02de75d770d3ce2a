//! A list's bytes. Equal entries give equal bytes, and a search needs nothing else, so a node can
//! use a list as soon as it has come.
//!
//! All numbers are big-endian, and each section is sorted by its first field:
//!
//! | Part | Holds |
//! |---|---|
//! | Head | The format, the number of prefixes, and the number of records in each section |
//! | IPv4, IPv6 | An address, and the length of the longest prefix that holds it |
//! | Domains | A name's checksum, and its place among the names |
//! | Names | Each after its length |

use std::fmt;
use std::hint::select_unpredictable;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use ipnet::IpNet;
use seine_model::Addr;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::entry::spelt;
use crate::sieve::{HashedSieve, Sieve, key_of_name};
use crate::{Entries, ListVersion};

const FORMAT: u8 = 1;
const HEAD_BYTES: usize = 1 + 4 * 4;
const V4_RECORD: usize = 4 + 1;
const V6_RECORD: usize = 16 + 1;
const DOMAIN_RECORD: usize = 4 + 4;
/// A short prefix of IPv6 has many /32s. With so many more than records, they are not sieved.
const MOST_EXTRA_BLOCKS: usize = 1 << 18;

/// The SHA-256 of an image, in hexadecimal.
pub type ListHash = String;

#[derive(Clone)]
pub struct List {
    hash: ListHash,
    image: Bytes,
    prefixes: u32,
    /// Where the sections of IPv4, IPv6 and domains end.
    ends: [usize; 3],
    /// A node that never searches builds none.
    sieves: Arc<OnceLock<Sieves>>,
}

struct Sieves {
    v4: Sieve,
    /// Of an address's first 32 bits.
    v6: HashedSieve,
    names: HashedSieve,
}

impl List {
    pub fn new(Entries { mut prefixes, mut domains }: Entries) -> Self {
        prefixes.sort_unstable();
        prefixes.dedup();
        domains.sort_unstable();
        domains.dedup();
        let (v4, v6) = prefixes.split_at(prefixes.partition_point(|it| it.addr().is_ipv4()));
        let (v4, v6) = (stretches::<V4_RECORD>(v4), stretches::<V6_RECORD>(v6));
        let (mut index, mut names) = (Vec::new(), Vec::new());
        for name in domains.iter().map(String::as_bytes) {
            index.push((u64::from(crc32fast::hash(name)) << 32 | names.len() as u64).to_be_bytes());
            names.push(name.len() as u8);
            names.extend(name);
        }
        index.sort_unstable();
        let counts =
            [prefixes.len(), v4.len(), v6.len(), index.len()].map(|it| (it as u32).to_be_bytes());
        let (v4, v6, index) = (v4.as_flattened(), v6.as_flattened(), index.as_flattened());
        let image = [&[FORMAT], counts.as_flattened(), v4, v6, index, &names].concat();
        Self::of_image(image.into()).expect("it was just made")
    }

    /// `None` if the head does not fit the rest. No bytes can make a search panic.
    pub fn of_image(image: Bytes) -> Option<Self> {
        let counts = image.get(..HEAD_BYTES)?.strip_prefix(&[FORMAT])?.as_chunks().0;
        let (count, mut end) = (|nth: usize| u32::from_be_bytes(counts[nth]), HEAD_BYTES);
        let ends = [(1, V4_RECORD), (2, V6_RECORD), (3, DOMAIN_RECORD)].map(|(nth, bytes)| {
            end += count(nth) as usize * bytes;
            end
        });
        let (hash, prefixes) = (hex::encode(Sha256::digest(&image)), count(0));
        (end <= image.len()).then_some(Self { hash, image, prefixes, ends, sieves: Arc::default() })
    }

    pub fn hash(&self) -> &ListHash {
        &self.hash
    }

    pub fn image(&self) -> &Bytes {
        &self.image
    }

    /// False for most addresses that [`Self::prefix_of`] does not find. It takes no branch on the family.
    #[inline(always)]
    pub fn may_hold(&self, addr: Addr) -> bool {
        let (Sieves { v4, v6, .. }, is_v4) = (self.sieves(), addr.is_v4());
        let in_v4 = v4.may_hold(select_unpredictable(is_v4, addr.0 as u32, 0));
        select_unpredictable(is_v4, in_v4, v6.may_hold(addr.halves()[0] >> 32))
    }

    /// The longest listed prefix that holds the address.
    pub fn prefix_of(&self, addr: IpAddr) -> Option<IpNet> {
        let Sieves { v4, v6, .. } = self.sieves();
        let bits = match addr {
            IpAddr::V4(host) if v4.may_hold(host.to_bits()) => {
                length_at(&self.v4_records()[v4.near(host.to_bits())], number(addr))
            }
            IpAddr::V6(host) if v6.may_hold((host.to_bits() >> 96) as u64) => {
                length_at(self.v6_records(), number(addr))
            }
            _ => None,
        };
        Some(IpNet::new(addr, bits?).ok()?.trunc())
    }

    /// False for most names that [`Self::domain_of`] does not find. This one may be in either case.
    pub fn may_hold_domain_of(&self, name: &[u8]) -> bool {
        let names = &self.sieves().names;
        domains_of(name).fold(false, |may, domain| may | names.may_hold(key_of_name(domain)))
    }

    /// The longest listed domain that this name, in lower case, is or lies under.
    pub fn domain_of<'a>(&self, name: &'a [u8]) -> Option<&'a [u8]> {
        domains_of(name).find(|domain| self.has_name(domain))
    }

    pub fn has_name(&self, name: &[u8]) -> bool {
        self.sieves().names.may_hold(key_of_name(name))
            && self.finds_name(name, crc32fast::hash(name).into())
    }

    fn finds_name(&self, name: &[u8], checksum: u64) -> bool {
        let (index, names) = (self.index(), &self.image[self.ends[2]..]);
        let first = index.partition_point(|it| u64::from_be_bytes(*it) >> 32 < checksum);
        let records = index[first..].iter().copied().map(u64::from_be_bytes);
        records.take_while(|record| record >> 32 == checksum).any(|record| {
            let stored = names.get(record as u32 as usize..).and_then(<[u8]>::split_first);
            stored.is_some_and(|(&len, rest)| rest.get(..len.into()) == Some(name))
        })
    }

    pub(crate) fn entry_count(&self) -> usize {
        self.prefixes as usize + self.index().len()
    }

    /// One comes again after each that lies inside it. One that those fill does not come at all.
    pub fn prefixes(&self) -> impl Iterator<Item = IpNet> {
        let (v4, v6) = (self.v4_records().iter(), self.v6_records().iter());
        let v4 = v4.map(|[addr @ .., bits]| IpNet::new((*addr).into(), *bits));
        let v6 = v6.map(|[addr @ .., bits]| IpNet::new((*addr).into(), *bits));
        v4.chain(v6).flatten().map(|prefix| prefix.trunc())
    }

    pub fn domains(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.image[self.ends[2]..];
        std::iter::from_fn(move || {
            let len = *rest.split_off_first()?;
            rest.split_off(..usize::from(len))
        })
    }

    pub(crate) fn spelt_entries(&self) -> impl Iterator<Item = String> {
        let names = self.domains().map(|name| String::from_utf8_lossy(name).into());
        self.prefixes().map(|prefix| spelt(&prefix)).chain(names)
    }

    #[inline]
    fn sieves(&self) -> &Sieves {
        self.sieves.get_or_init(|| {
            let blocks = self.v6_records().iter().map(span_of);
            let extra: usize = blocks.clone().map(|it| (it.end() - it.start()) as usize).sum();
            let v6 = match extra {
                ..=MOST_EXTRA_BLOCKS => {
                    HashedSieve::new(blocks.len() + extra, blocks.flatten().map(u64::from))
                }
                _ => HashedSieve::of_all_keys(),
            };
            let names = HashedSieve::new(self.index().len(), self.domains().map(key_of_name));
            Sieves { v4: Sieve::new(self.v4_records().iter().map(span_of)), v6, names }
        })
    }

    fn v4_records(&self) -> &[[u8; V4_RECORD]] {
        self.image[HEAD_BYTES..self.ends[0]].as_chunks().0
    }

    fn v6_records(&self) -> &[[u8; V6_RECORD]] {
        self.image[self.ends[0]..self.ends[1]].as_chunks().0
    }

    fn index(&self) -> &[[u8; DOMAIN_RECORD]] {
        self.image[self.ends[1]..self.ends[2]].as_chunks().0
    }
}

/// The name itself, and then each that it lies under.
#[inline]
fn domains_of(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::once(name).chain(memchr::memchr_iter(b'.', name).map(|dot| &name[dot + 1..]))
}

/// The first 32 bits of the addresses from a record's start to the end of its prefix.
fn span_of<const N: usize>(record: &[u8; N]) -> RangeInclusive<u32> {
    let start = u32::from_be_bytes(std::array::from_fn(|nth| record[nth]));
    start..=start | u32::MAX.unbounded_shr(record[N - 1].into())
}

fn number(addr: IpAddr) -> u128 {
    match addr {
        IpAddr::V4(addr) => addr.to_bits().into(),
        IpAddr::V6(addr) => addr.to_bits(),
    }
}

/// A record wherever a prefix begins, or goes on after one inside it. One search then does for all
/// lengths. The prefixes are sorted.
fn stretches<const N: usize>(prefixes: &[IpNet]) -> Vec<[u8; N]> {
    let (mut records, mut open) = (Vec::<[u8; N]>::new(), Vec::<&IpNet>::new());
    let mut begin = |start: u128, prefix: &IpNet| {
        let mut record = [prefix.prefix_len(); N];
        record[..N - 1].copy_from_slice(&start.to_be_bytes()[V6_RECORD - N..]);
        records.pop_if(|last| last[..N - 1] == record[..N - 1]);
        records.push(record);
    };
    for next in prefixes.iter().map(Some).chain([None]) {
        while let Some(ended) = open.pop_if(|it| next.is_none_or(|next| !it.contains(next))) {
            if let Some(outer) = open.last().filter(|it| it.broadcast() > ended.broadcast()) {
                begin(number(ended.broadcast()) + 1, outer);
            }
        }
        if let Some(next) = next {
            begin(number(next.addr()), next);
            open.push(next);
        }
    }
    records
}

fn length_at<const N: usize>(records: &[[u8; N]], addr: u128) -> Option<u8> {
    let start = |record: &[u8; N]| {
        let mut bytes = [0; 16];
        bytes[V6_RECORD - N..].copy_from_slice(&record[..N - 1]);
        u128::from_be_bytes(bytes)
    };
    let record = records[..records.partition_point(|it| start(it) <= addr)].last()?;
    let shared_bits = (start(record) ^ addr).leading_zeros() as usize - 8 * (V6_RECORD - N);
    Some(record[N - 1]).filter(|&bits| usize::from(bits) <= shared_bits)
}

impl From<List> for ListVersion {
    fn from(list: List) -> Self {
        Self {
            hash: list.hash.clone(),
            bytes: list.image.len() as u32,
            prefixes: list.prefixes,
            domains: list.index().len() as u32,
            entries: Some(list),
        }
    }
}

impl PartialEq for List {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for List {}

impl fmt::Debug for List {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.hash)
    }
}

impl Serialize for List {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => BASE64_STANDARD.encode(&self.image).serialize(serializer),
            false => self.image.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for List {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let image = match from.is_human_readable() {
            true => {
                BASE64_STANDARD.decode(String::deserialize(from)?).map_err(Error::custom)?.into()
            }
            false => Bytes::deserialize(from)?,
        };
        Self::of_image(image).ok_or_else(|| Error::custom("a list is damaged"))
    }
}
