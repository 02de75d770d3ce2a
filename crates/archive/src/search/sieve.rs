//! A list behind two bitmaps, which turn nearly every address and name away in a few nanoseconds.

use std::hash::BuildHasher;
use std::net::IpAddr;

use foldhash::fast::RandomState;
use seine_lists::List;
use seine_model::Addr;

/// Each bitmap has 2 to this power of bits, and stays in a core's cache.
const BITS: u32 = 21;

pub(super) struct Sieve<'a> {
    list: &'a List,
    /// By the first bits of IPv4 addresses, and by the hashes of domains.
    blocks: Vec<u64>,
    domains: Vec<u64>,
    hasher: RandomState,
    pub has_prefixes: bool,
    pub has_domains: bool,
}

fn has(bitmap: &[u64], bit: u32) -> bool {
    bitmap[bit as usize / 64] >> (bit % 64) & 1 != 0
}

fn set(bitmap: &mut [u64], bit: u32) {
    bitmap[bit as usize / 64] |= 1 << (bit % 64);
}

fn block(addr: Addr) -> u32 {
    addr.0 as u32 >> (32 - BITS)
}

fn hash(hasher: &RandomState, domain: &[u8]) -> u32 {
    (hasher.hash_one(domain) >> (64 - BITS)) as u32
}

impl<'a> Sieve<'a> {
    pub fn new(list: &'a List) -> Self {
        let ([mut blocks, mut domains], hasher) =
            ([(); 2].map(|()| vec![0; 1 << (BITS - 6)]), RandomState::default());
        let mut prefixes = Vec::from_iter(list.prefixes().filter(|it| it.addr().is_ipv4()));
        prefixes.sort_unstable();
        prefixes.dedup_by(|inner, outer| outer.contains(&*inner));
        for prefix in prefixes {
            let [first, last] = [prefix.network(), prefix.broadcast()].map(|it| block(it.into()));
            (first..=last).for_each(|bit| set(&mut blocks, bit));
        }
        list.domains().for_each(|domain| set(&mut domains, hash(&hasher, domain)));
        let (has_prefixes, has_domains) =
            (list.prefixes().next().is_some(), list.domains().next().is_some());
        Self { list, blocks, domains, hasher, has_prefixes, has_domains }
    }

    pub fn has_address(&self, addr: Addr) -> bool {
        (!addr.is_v4() || has(&self.blocks, block(addr)))
            && self.list.prefix_of(IpAddr::from(addr)).is_some()
    }

    pub fn has_name(&self, name: &[u8]) -> bool {
        let parents = memchr::memchr_iter(b'.', name).map(|dot| &name[dot + 1..]);
        std::iter::once(name)
            .chain(parents)
            .any(|domain| has(&self.domains, hash(&self.hasher, domain)))
            && self.list.domain_of(name).is_some()
    }
}

#[test]
fn it_finds_just_what_its_list_finds() {
    let feed = "10.0.0.1\n10.0.0.0/9\n10.64.0.0/12\n10.200.0.0/30\n0.0.0.0/20\n255.255.255.255\n::/1\n.org\na.example\n";
    let list = seine_lists::Feed::read(feed.as_bytes(), None).unwrap().list;
    let sieve = Sieve::new(&list);
    let edges =
        (0..1 << BITS).flat_map(|block: u32| [0, !0 >> BITS].map(|low| block << (32 - BITS) | low));
    for addr in edges.map(Addr::v4).chain([Addr(1), Addr(!0)]) {
        assert_eq!(sieve.has_address(addr), list.prefix_of(addr.into()).is_some(), "{addr}");
    }
    let names = ["a.example", "b.a.example", "x.org", "ba.example", "example", "", "."];
    assert_eq!(
        names.map(|name| sieve.has_name(name.as_bytes())),
        [true, true, true, false, false, false, false]
    );
}
