//! Before format 6, each reader saved its commands as a plain list. What has taken the place of such a
//! list starts with a length that none could have, so a reader loads either without knowing the format.

use std::marker::PhantomData;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Missed, Pairing, Waiting};

const NO_LIST: u64 = 1 << 20;

pub(crate) fn save<S: Serializer>(new: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    (NO_LIST, new).serialize(to)
}

/// `convert` takes an earlier format's list, and the fields that followed it.
pub(crate) fn load<'de, D, Item, Rest, New>(
    from: D,
    convert: impl FnOnce(Vec<Item>, Rest) -> New,
) -> Result<New, D::Error>
where
    D: Deserializer<'de>,
    Item: DeserializeOwned,
    Rest: DeserializeOwned,
    New: DeserializeOwned,
{
    from.deserialize_tuple(usize::MAX, Either(convert, PhantomData))
}

struct Either<F, Old>(F, PhantomData<Old>);

impl<'de, F, Item, Rest, New> Visitor<'de> for Either<F, (Item, Rest)>
where
    F: FnOnce(Vec<Item>, Rest) -> New,
    Item: DeserializeOwned,
    Rest: DeserializeOwned,
    New: DeserializeOwned,
{
    type Value = New;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the commands that wait")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<New, A::Error> {
        let len: u64 = next(&mut fields)?;
        if len == NO_LIST {
            return next(&mut fields);
        }
        let list = (0..len).map(|_| next(&mut fields)).collect::<Result<_, _>>()?;
        Ok(self.0(list, next(&mut fields)?))
    }
}

fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("a field is missing"))
}

impl<T: Serialize> Waiting<T> {
    pub fn save<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        save(self, to)
    }
}

impl<T: DeserializeOwned> Waiting<T> {
    /// Of a reader that counted plain commands. A number followed its list: their count in the low half,
    /// and then a byte each for the replies that were owed, less the stray ones; the gaps; the replies that
    /// were surely owed; and all ones if the client pipelined.
    pub fn load_counted<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        load(from, |notable: Vec<(u32, T)>, tail: u64| {
            let [.., owed, gaps, surely_owed, turns] = tail.to_le_bytes().map(u8::cast_signed);
            let mut pairing = Pairing::default();
            // Before format 5 no stray reply left a trace. One may have come if nothing waits.
            pairing.is_stray = owed < 0 || tail == 0 && notable.is_empty();
            pairing.pipelines = turns == -1;
            if surely_owed > 0 {
                pairing.gap(Missed::Command, true);
            } else if gaps > 0 {
                pairing.doubt();
            }
            Self {
                notable: notable.into(),
                overflow: None,
                plain: tail as u32,
                pairing,
                searched: Default::default(),
            }
        })
    }

    /// Of a reader that listed each command with its tag.
    pub fn load_tagged<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        load(from, |list: Vec<T>, ()| Self {
            notable: list.into_iter().map(|it| (0, it)).collect(),
            ..Self::default()
        })
    }

    /// For one that was loaded from an earlier format.
    pub fn map<U>(self, mut convert: impl FnMut(T) -> U) -> Waiting<U> {
        let notable = self.notable.into_iter().map(|(plain, command)| (plain, convert(command)));
        Waiting {
            notable: notable.collect(),
            overflow: None,
            plain: self.plain,
            pairing: self.pairing,
            searched: Default::default(),
        }
    }
}

#[cfg(test)]
impl super::Alike for u8 {
    fn absorb(&mut self, other: &Self) -> bool {
        self == other
    }
}

#[test]
fn the_lists_of_format_5_load() {
    use postcard::{Deserializer, to_stdvec};

    let counted = to_stdvec(&(vec![(1u32, 7u8)], 1u64 << 40 | 1)).unwrap();
    let mut waiting = Waiting::<u8>::load_counted(&mut Deserializer::from_bytes(&counted)).unwrap();
    assert!(waiting.pairing.is_in_doubt());
    assert_eq!(
        [(); 3].map(|()| (waiting.is_empty(), waiting.pop())),
        [None, Some(7), None].map(|it| (false, it))
    );

    let tagged = to_stdvec(&vec![(3u64, 7u8), (4, 8)]).unwrap();
    let mut waiting =
        Waiting::<(u64, u8)>::load_tagged(&mut Deserializer::from_bytes(&tagged)).unwrap();
    let popped =
        [4, 5, 3].map(|tag: u64| waiting.pop_tagged(&tag, crate::Service::Ldap, &mut |_| {}));
    assert_eq!(popped, [Some(8), None, Some(7)]);
}

#[test]
fn a_reply_that_format_5_saw_before_its_gap_is_not_awaited_again() {
    use crate::credentials::Credentials;

    let saved = postcard::to_stdvec(&(Vec::<u8>::new(), 0xff_u64 << 32)).unwrap();
    let from = &mut postcard::Deserializer::from_bytes(&saved);
    let mut waiting = Waiting::<u8>::load_counted(from).unwrap();
    waiting.gap(Missed::Command, 9);
    waiting.push(Some(1));
    let tried = waiting.pop().map(|_| Credentials::default());
    waiting.pairing.judge(crate::Service::Ftp, tried, super::Answer::LoginAccepted, &mut |_| {});
    assert_eq!(waiting.pairing.patience(), Some(super::REST));
}

#[test]
fn commands_whose_replies_format_4_read_first_only_seem_to_be_in_flight() {
    let saved = postcard::to_stdvec(&(Vec::<u8>::new(), 0_u32)).unwrap();
    let from = &mut postcard::Deserializer::from_bytes(&saved);
    let mut waiting = Waiting::<u8>::load_counted(from).unwrap();
    waiting.gap(Missed::Command, 9);
    [1, 2].into_iter().for_each(|command| waiting.push(Some(command)));
    waiting.skip_to(2, |&command| command == 2);
    let tried = waiting.pop().map(|_| crate::credentials::Credentials::default());
    waiting.pairing.judge(crate::Service::Ftp, tried, super::Answer::LoginAccepted, &mut |_| {});
    assert!(waiting.pairing.patience().is_some(), "its success is never reported");
}
