//! Tells a failed download that is a valid feed from a new edition, by the list that it would replace.

use crate::{Feed, FeedError, List};

/// What a feed has in common with a failed download.
#[derive(Default)]
pub(crate) struct Signs {
    /// Its last line has no end. This is the entry there, as a list spells it, or else nothing.
    pub open_end: Option<String>,
    /// Its only entry stands among other words.
    pub is_sentence: bool,
}

impl Feed {
    /// Whether [`Self::check_against`] can fail.
    pub fn is_doubtful(&self) -> bool {
        self.signs.open_end.is_some() || self.signs.is_sentence
    }

    pub fn check_against(&self, present: &List) -> Result<(), FeedError> {
        if self.signs.is_sentence && present.entry_count() > 1 {
            return Err(FeedError::Sentence);
        }
        let Some(last) = &self.signs.open_end else { return Ok(()) };
        let longer = |list: &List| {
            list.spelt_entries().filter(|it| it != last && it.starts_with(last)).count()
        };
        match last.as_str() {
            "" if self.list.entry_count() > 0 => Ok(()),
            _ if longer(present) > longer(&self.list) => Err(FeedError::Cut),
            _ => Ok(()),
        }
    }
}
