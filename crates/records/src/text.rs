//! A flow's name and answers, in one word, since most flows have none.

use std::ops::Deref;

#[derive(Clone, Default)]
pub struct Text(Option<Box<Box<str>>>);

impl Text {
    /// Allocators round a size up by at most a quarter.
    #[inline(always)]
    pub fn heap_bytes(&self) -> usize {
        let of = |len: usize| size_of::<Box<str>>() + (len + len / 4).next_multiple_of(16);
        self.0.as_ref().map_or(0, |text| of(text.len()))
    }
}

impl<T: Into<Box<str>>> From<T> for Text {
    fn from(text: T) -> Self {
        Self(Some(text.into()).filter(|text| !text.is_empty()).map(Box::new))
    }
}

impl Deref for Text {
    type Target = str;

    #[inline(always)]
    fn deref(&self) -> &str {
        self.0.as_deref().map_or("", |text| text)
    }
}
