//! Which flows a source has seen lately, in a bounded room. Those with the fewest packets make way, so
//! a flood displaces only itself.

use seine_model::{Addr, Packet, SECOND, Time, folded_multiply, prefetch, proto, split_mix, tcp};

const WAYS: usize = 8;
/// From its low bits up, an entry has its packets, whether it has state, its tick and its tag.
const MOST_PACKETS: u32 = 15;
const HAS_STATE: u32 = 1 << 4;
const TICK_AT: u32 = 5;
const TAG_AT: u32 = 12;
const TICKS: u32 = 1 << (TAG_AT - TICK_AT);
const TICK: Time = 32 * SECOND;
const KEPT_TICKS: u32 = 10;
/// Most floods need few entries, and fresh memory would hold their first batch up. So it starts with so many
/// buckets, and grows by this factor whenever it has had a flow for each.
const FIRST_BUCKETS: usize = 8 << 10;
const GROWTH: usize = 8;

pub struct Sightings {
    keys: [u64; 3],
    buckets: Vec<[u32; WAYS]>,
    most_buckets: usize,
    flows: usize,
}

#[derive(Clone, Copy)]
pub struct Sighting {
    pub packets: u8,
    /// One of them was accepted.
    pub has_state: bool,
}

/// A lone RST is ignored.
#[inline]
pub fn may_start_flow(packet: &Packet) -> bool {
    packet.proto != proto::TCP || packet.flags & (tcp::RST | tcp::SYN | tcp::FIN) != tcp::RST
}

impl Sightings {
    pub fn new(key: u64, flows: usize) -> Self {
        let most_buckets = (flows / WAYS).next_power_of_two();
        let buckets = vec![[0; WAYS]; most_buckets.min(FIRST_BUCKETS)];
        Self { keys: split_mix(key), buckets, most_buckets, flows: 0 }
    }

    /// An entry does not say where it would belong, so it is copied to every such place.
    #[cold]
    fn grow(&mut self) {
        self.buckets = self.buckets.repeat(GROWTH.min(self.most_buckets / self.buckets.len()));
    }

    /// The same in both directions. The fragments of a datagram are a flow of their own.
    #[inline]
    pub fn flow_of(&self, packet: &Packet) -> u64 {
        let id = packet.fragment.map_or(0, |fragment| u64::from(fragment.id) + 1);
        self.hash(
            (packet.src, packet.dst),
            [packet.src_port, packet.dst_port],
            id << 9 | 1 << 8 | u64::from(packet.proto),
        )
    }

    #[inline]
    pub fn pair_of(&self, pair: (Addr, Addr)) -> u64 {
        self.hash(pair, [0, 0], 0)
    }

    #[inline]
    fn hash(&self, (src, dst): (Addr, Addr), ports: [u16; 2], rest: u64) -> u64 {
        let [first, second, last] = self.keys;
        let end = |[high, low]: [u64; 2], port: u16| {
            folded_multiply(folded_multiply(high ^ first, low ^ second) ^ u64::from(port), last)
        };
        let ends = end(src.halves(), ports[0]).wrapping_add(end(dst.halves(), ports[1]));
        folded_multiply(ends ^ rest, first)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.buckets[self.home(hash)]);
    }

    #[inline]
    pub fn of(&self, hash: u64, time: Time) -> Sighting {
        let own = self.buckets[self.home(hash)].iter().find(|&&entry| is_of(entry, hash));
        let entry = own.map_or(0, |&entry| living(entry, time));
        Sighting { packets: (entry & MOST_PACKETS) as u8, has_state: entry & HAS_STATE != 0 }
    }

    /// Returns whether it is the first.
    #[inline]
    pub fn note(&mut self, hash: u64, time: Time, is_accepted: bool) -> bool {
        let home = self.home(hash);
        let bucket = &mut self.buckets[home];
        let own = bucket.iter().position(|&entry| is_of(entry, hash));
        let before = own.map_or(0, |way| living(bucket[way], time));
        let least = || (0..WAYS).min_by_key(|&way| living(bucket[way], time) & MOST_PACKETS);
        // The newest is last, so that the oldest of equals goes.
        let way = own.or_else(least).unwrap_or(0);
        bucket[way..].rotate_left(1);
        bucket[WAYS - 1] = tag(hash) << TAG_AT
            | tick(time) << TICK_AT
            | if is_accepted { HAS_STATE } else { before & HAS_STATE }
            | ((before & MOST_PACKETS) + 1).min(MOST_PACKETS);
        self.flows += usize::from(before == 0);
        if self.flows >= self.buckets.len() && self.buckets.len() < self.most_buckets {
            self.grow();
        }
        before == 0
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        hash as usize & (self.buckets.len() - 1)
    }
}

#[inline]
fn tag(hash: u64) -> u32 {
    (hash >> (32 + TAG_AT)) as u32
}

#[inline]
fn tick(time: Time) -> u32 {
    (time / TICK) as u32 % TICKS
}

#[inline]
fn is_of(entry: u32, hash: u64) -> bool {
    entry != 0 && entry >> TAG_AT == tag(hash)
}

/// 0 if it is too old.
#[inline]
fn living(entry: u32, time: Time) -> u32 {
    if tick(time).wrapping_sub(entry >> TICK_AT) % TICKS <= KEPT_TICKS { entry } else { 0 }
}

#[test]
fn it_forgets_hardly_any_flow_as_it_grows() {
    let mut sightings = Sightings::new(1, 4 << 20);
    let hashes = || (0..100_000).map(|nth| split_mix::<1>(nth)[0]);
    assert_eq!(sightings.buckets.len(), FIRST_BUCKETS);
    hashes().for_each(|hash| _ = sightings.note(hash, SECOND, true));
    assert_eq!(sightings.buckets.len(), sightings.most_buckets);
    let forgotten = hashes().filter(|hash| !sightings.of(*hash, SECOND).has_state).count();
    assert!(forgotten < 200, "{forgotten}");
}
