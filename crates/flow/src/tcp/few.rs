//! A list that takes one word, for the many connections in which it is empty.

use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// It is saved as a `Vec`.
#[expect(clippy::box_collection, reason = "a `Vec` takes three words")]
pub struct Few<T>(Option<Box<Vec<T>>>);

impl<T> Few<T> {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Gives back the room that is left over after the change.
    #[inline]
    pub fn change<R>(&mut self, change: impl FnOnce(&mut Vec<T>) -> R) -> R {
        let all = self.0.get_or_insert_default();
        let outcome = change(all);
        match all.len() {
            0 => self.0 = None,
            len if all.capacity() > 2 * len + 2 => all.shrink_to(2 * len),
            _ => {}
        }
        outcome
    }
}

impl<T> Default for Few<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Deref for Few<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        self.0.as_ref().map_or(&[], |all| all)
    }
}

impl<T> DerefMut for Few<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        self.0.as_mut().map_or(&mut [], |all| all)
    }
}

impl<T: Serialize> Serialize for Few<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self[..].serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Few<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let all = Vec::deserialize(deserializer)?;
        Ok(Self((!all.is_empty()).then(|| Box::new(all))))
    }
}
