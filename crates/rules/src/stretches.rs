//! All addresses, cut into stretches that each have one value.

use std::collections::BTreeMap;
use std::hint::select_unpredictable;

use ipnet::IpNet;
use seine_model::Addr;

use crate::wire::Word;

/// Both families lie on one line, so a search takes no branch on the family.
#[derive(Debug, PartialEq, Eq)]
pub struct Stretches<T> {
    /// They ascend from 0.
    starts: Box<[Word]>,
    values: Box<[T]>,
}

impl<T: Default> Default for Stretches<T> {
    fn default() -> Self {
        Self { starts: [0].into(), values: [T::default()].into() }
    }
}

impl<T: Copy + PartialEq> Stretches<T> {
    /// An address gets the value of the longest prefix of its family that holds it. Of two for one
    /// prefix, the later counts.
    pub fn by_prefix(values: &[(IpNet, T)], otherwise: T) -> Self {
        let span = |it: &IpNet| [it.network(), it.broadcast()].map(|end| Addr::from(end).0);
        let can_match = |it: &IpNet| {
            it.addr() == it.network() && it.addr().is_ipv4() == Addr::from(it.addr()).is_v4()
        };
        let all_of_v4 = ([0, u32::MAX].map(|end| Addr::v4(end).0), otherwise);
        let own = values.iter().filter(|it| can_match(&it.0)).map(|it| (span(&it.0), it.1));
        let mut spans = Vec::from_iter([all_of_v4].into_iter().chain(own));
        // The widest come first, so none has an edge inside it yet.
        spans.sort_by_key(|([first, last], _)| std::cmp::Reverse(last - first));
        let mut edges = BTreeMap::from([(0, otherwise)]);
        for ([first, last], value) in spans {
            let around = edges.range(..=last).next_back().map_or(otherwise, |(_, it)| *it);
            last.checked_add(1).map(|after| edges.entry(after).or_insert(around));
            edges.insert(first, value);
        }
        Self::of_edges(edges)
    }

    /// They ascend from 0.
    pub fn of_edges(edges: impl IntoIterator<Item = (Word, T)>) -> Self {
        let mut edges = Vec::from_iter(edges);
        edges.dedup_by_key(|(_, value)| *value);
        let (starts, values): (Vec<_>, Vec<_>) = edges.into_iter().unzip();
        Self { starts: starts.into(), values: values.into() }
    }

    pub fn starts(&self) -> &[Word] {
        &self.starts
    }

    #[inline(always)]
    pub fn at(&self, addr: Word) -> T {
        self.at_each([addr])[0]
    }

    /// The searches go in step, so none waits for another.
    #[inline(always)]
    pub fn at_each<const N: usize>(&self, addrs: [Word; N]) -> [T; N] {
        let (mut firsts, mut left) = ([0; N], self.starts.len());
        while left > 1 {
            for (first, addr) in firsts.iter_mut().zip(addrs) {
                let middle = *first + left / 2;
                *first = select_unpredictable(self.starts[middle] <= addr, middle, *first);
            }
            left -= left / 2;
        }
        std::array::from_fn(|nth| self.values[firsts[nth]])
    }
}

#[test]
fn an_address_has_the_value_of_the_longest_prefix_of_its_family() {
    use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

    let rng = &mut fastrand::Rng::with_seed(1);
    let addr = |rng: &mut fastrand::Rng| -> IpAddr {
        let bits = if rng.bool() { rng.u128(..16) } else { !rng.u128(..16) };
        match rng.u8(..3) {
            0 => Ipv4Addr::from(bits as u32).into(),
            1 => Ipv6Addr::from(bits).into(),
            _ => Ipv6Addr::from(Addr::v4(0).0.wrapping_add(bits)).into(),
        }
    };
    for _ in 0..2_000 {
        let values = Vec::from_iter((1..rng.u8(1..12)).map(|value| {
            let (host, shorter) = (IpNet::from(addr(rng)), rng.choice([0, 1, 2, 3, 32, 33, 128]));
            let bits = host.prefix_len().saturating_sub(shorter.unwrap());
            (IpNet::new(host.addr(), bits).unwrap().trunc(), value)
        }));
        let stretches = Stretches::by_prefix(&values, 0);
        for addr in (0..40).map(|_| addr(rng).to_canonical()) {
            let holders = values.iter().filter(|(prefix, _)| prefix.contains(&addr));
            let longest = holders.max_by_key(|(prefix, _)| prefix.prefix_len());
            assert_eq!(stretches.at(Addr::from(addr).0), longest.map_or(0, |it| it.1), "{addr}");
        }
    }
}
