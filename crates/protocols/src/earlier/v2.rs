//! A conversation as version 2 of the saved flows holds it. A reader whose state changes keeps a
//! copy of its old shape, and this becomes a type of its own, as in [`v1`](super::v1).

#[derive(serde::Deserialize)]
pub struct Conversation(crate::Conversation);

impl From<Conversation> for crate::Conversation {
    fn from(old: Conversation) -> Self {
        old.0
    }
}
