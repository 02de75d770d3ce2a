//! How much goes into one message. The crate's README lists what bounds each kind.

use serde::Serialize;

pub fn packed_bytes(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("a message can be packed")
}

/// The first items, up to the one that brings their size to `most`.
pub fn first_bytes<T: Serialize>(
    items: impl IntoIterator<Item = T>,
    most: usize,
) -> impl Iterator<Item = T> {
    let mut bytes = 0;
    items.into_iter().take_while(move |item| {
        let has_room = bytes < most;
        bytes += packed_bytes(item);
        has_room
    })
}

#[test]
fn a_message_has_its_first_item_however_large_and_none_after_it_is_full() {
    let taken = |most| first_bytes(["abc", "defg", "h"], most).count();
    assert_eq!([1, 4, 5, 9, 10].map(taken), [1, 1, 2, 2, 3]);
}
