//! Constant lists, arranged for searching: `in`, ignore lists and values for named prefixes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashSet;
use ipnet::IpNet;
use seine_lists::{List, Nat64};
use seine_model::Addr;

use crate::constant::Constant;
use crate::stretches::Stretches;
use crate::wire::{Repr, Texts, Word, int, word};

#[derive(Debug)]
pub enum Lookup {
    /// Whether a number is one of these, which are sorted. Each sets the bit of its low byte.
    Ints(Vec<i64>, [u64; 4]),
    Texts(HashSet<Arc<[u8]>>),
    /// Whether a name is one of these, or under one, in either case.
    Domains(HashSet<Vec<u8>>),
    /// Whether any of these tests of membership holds.
    Any(Vec<Arc<Lookup>>),
    Prefixes(ByPrefix),
    /// The name with the number that this gives, or no text.
    Names(Box<Lookup>, Vec<String>),
    /// In a named list. Only a program that runs on workers has its entries. An address that a
    /// translator has made matches as its IPv4 host too.
    Listed(Search, Option<List>, Option<Nat64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Search {
    HasPrefix,
    /// Whether a name is listed, or under one that is, in either case.
    HasDomain,
    HasText,
    /// The entry that holds an address, or no text.
    Prefix,
    Domain,
}

impl Search {
    pub fn gives(self) -> Repr {
        if let Self::Prefix | Self::Domain = self { Repr::Text } else { Repr::Int }
    }

    fn run(self, list: &List, nat64: Option<&Nat64>, value: Word, texts: &mut Texts) -> Word {
        let prefix = || {
            let addr = Some(Addr(value)).filter(|&it| may_hold(list, nat64, it))?.into();
            list.prefix_of(addr).or_else(|| list.prefix_of(nat64?.host_behind(addr)?.into()))
        };
        match self {
            Self::HasPrefix => prefix().is_some().into(),
            Self::HasText => list.has_name(texts.get(value)).into(),
            Self::Prefix => prefix().map_or(0, |prefix| {
                let is_host = prefix.prefix_len() == prefix.max_prefix_len();
                let entry = if is_host { prefix.addr().to_string() } else { prefix.to_string() };
                texts.add(entry.as_bytes())
            }),
            Self::HasDomain if !list.may_hold_domain_of(texts.get(value)) => 0,
            Self::HasDomain | Self::Domain => {
                let name = texts.lowercase(value);
                match list.domain_of(texts.get(name)) {
                    Some(entry) if self == Self::Domain => Texts::suffix(name, entry.len()),
                    found => found.is_some().into(),
                }
            }
        }
    }
}

#[inline(always)]
fn may_hold(list: &List, nat64: Option<&Nat64>, addr: Addr) -> bool {
    list.may_hold(addr) | nat64.is_some_and(|it| it.may_translate(addr))
}

/// The number of the longest prefix that holds an address, or `otherwise`.
#[derive(Debug, PartialEq, Eq)]
pub struct ByPrefix {
    numbers: Stretches<i64>,
    otherwise: i64,
    /// The least and the greatest number that it was given.
    bounds: [i64; 2],
    /// Whether it was given any prefix of IPv4, and any of IPv6.
    has_family: [bool; 2],
}

impl Lookup {
    /// Tests membership. The members have one type, and addresses are given as prefixes.
    pub fn any_of(members: &[Constant]) -> Self {
        let (mut ints, mut texts, mut prefixes) = (BTreeSet::new(), HashSet::default(), Vec::new());
        texts.reserve(members.iter().filter(|it| matches!(it, Constant::Text(_))).count());
        for member in members {
            match member {
                Constant::Int(int) | Constant::Duration(int) => _ = ints.insert(*int),
                Constant::Bool(bool) => _ = ints.insert(i64::from(*bool)),
                Constant::Text(text) => _ = texts.insert(text.shared()),
                Constant::Prefix(prefix) => prefixes.push((*prefix, 1)),
                Constant::Addr(_) | Constant::List(_) | Constant::Named(_) => {}
            }
        }
        match members.first() {
            Some(Constant::Text(_)) => Self::Texts(texts),
            Some(Constant::Prefix(_)) => Self::by_prefix(&prefixes, 0),
            _ => {
                let mut low_bytes = [0; 4];
                ints.iter().for_each(|&int| low_bytes[int as u8 as usize / 64] |= 1 << (int & 63));
                Self::Ints(ints.into_iter().collect(), low_bytes)
            }
        }
    }

    pub fn domains(members: &[Constant]) -> Self {
        let names = members.iter().filter_map(|member| match member {
            Constant::Text(name) => {
                let name = name.strip_prefix(b".").unwrap_or(name);
                Some(name.strip_suffix(b".").unwrap_or(name).to_ascii_lowercase())
            }
            _ => None,
        });
        Self::Domains(names.collect())
    }

    /// Of two numbers for one prefix, the later counts.
    pub fn by_prefix(numbers: &[(IpNet, i64)], otherwise: i64) -> Self {
        let latest = BTreeMap::from_iter(numbers.iter().copied());
        let given = || latest.values().copied();
        Self::Prefixes(ByPrefix {
            numbers: Stretches::by_prefix(numbers, otherwise),
            otherwise,
            bounds: [given().fold(otherwise, i64::min), given().fold(otherwise, i64::max)],
            has_family: [false, true]
                .map(|is_v6| latest.keys().any(|it| it.addr().is_ipv6() == is_v6)),
        })
    }

    pub fn names(named: BTreeMap<IpNet, String>) -> Self {
        let numbers = Self::by_prefix(&Vec::from_iter(named.keys().copied().zip(0..)), -1);
        Self::Names(numbers.into(), named.into_values().collect())
    }

    pub fn name(&self, addr: Word) -> Option<&str> {
        let Self::Names(numbers, names) = self else { return None };
        names.get(numbers.find(addr, &mut Texts::default()) as usize).map(String::as_str)
    }

    pub fn gives(&self) -> Repr {
        match self {
            Self::Names(..) => Repr::Text,
            Self::Listed(search, ..) => search.gives(),
            _ => Repr::Int,
        }
    }

    /// Whether only a worker can search it, and so neither the compiler nor the store.
    pub fn is_on_workers(&self) -> bool {
        matches!(self, Self::Listed(..))
    }

    /// What [`Self::find`] gives for every address of a family, if it lists none of them.
    pub fn for_all_of_family(&self, is_v6: bool) -> Option<Word> {
        let Self::Prefixes(by_prefix) = self else { return None };
        (!by_prefix.has_family[usize::from(is_v6)]).then_some(word(by_prefix.otherwise))
    }

    /// The most that [`Self::find`] can give.
    pub fn max(&self) -> i64 {
        if let Self::Prefixes(by_prefix) = self { by_prefix.bounds[1] } else { 1 }
    }

    pub fn stretches(&self) -> Option<&Stretches<i64>> {
        if let Self::Prefixes(by_prefix) = self { Some(&by_prefix.numbers) } else { None }
    }

    /// Whether it says if some prefixes or a named list hold a value.
    pub fn tests_membership(&self) -> bool {
        match self {
            Self::Prefixes(by_prefix) => by_prefix.bounds == [0, 1],
            Self::Listed(search, ..) => search.gives() == Repr::Int,
            _ => false,
        }
    }

    /// It may be false of two that give the same.
    pub fn is_same(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
            || matches!((self, other), (Self::Prefixes(own), Self::Prefixes(other)) if own == other)
    }

    /// What [`Self::find`] gives for a [test](Self::tests_membership) of a named list.
    #[inline(always)]
    pub fn lists_addr(&self, addr: Addr) -> bool {
        let Self::Listed(_, Some(list), nat64) = self else { return false };
        may_hold(list, nat64.as_ref(), addr) && self.search(addr.0, &mut Texts::default()) != 0
    }

    /// The same for a text.
    pub fn lists_name(&self, name: &[u8]) -> bool {
        match self {
            Self::Listed(Search::HasDomain, Some(list), _) => {
                list.may_hold_domain_of(name)
                    && list.domain_of(&name.to_ascii_lowercase()).is_some()
            }
            Self::Listed(_, Some(list), _) => list.has_name(name),
            _ => false,
        }
    }

    #[inline]
    pub fn find(&self, value: Word, texts: &mut Texts) -> Word {
        match self {
            Self::Ints(_, low_bytes)
                if low_bytes[value as u8 as usize / 64] >> (value & 63) & 1 == 0 =>
            {
                0
            }
            _ => self.search(value, texts),
        }
    }

    fn search(&self, value: Word, texts: &mut Texts) -> Word {
        match self {
            Self::Ints(ints, _) => ints.binary_search(&int(value)).is_ok().into(),
            Self::Listed(search, list, nat64) => {
                list.as_ref().map_or(0, |it| search.run(it, nat64.as_ref(), value, texts))
            }
            Self::Any(all) => all.iter().any(|it| it.find(value, texts) != 0).into(),
            Self::Names(..) => texts.add(self.name(value).unwrap_or_default().as_bytes()),
            Self::Texts(members) => members.contains(texts.get(value)).into(),
            Self::Domains(domains) => {
                let name = texts.lowercase(value);
                let name = texts.get(name);
                let mut parents = memchr::memchr_iter(b'.', name).map(|dot| &name[dot + 1..]);
                (domains.contains(name) || parents.any(|parent| domains.contains(parent))).into()
            }
            Self::Prefixes(by_prefix) => word(by_prefix.numbers.at(value)),
        }
    }
}
