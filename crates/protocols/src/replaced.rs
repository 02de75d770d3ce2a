//! The bytes that a client has sent over zeros of its own, which may have been a frame's padding.

/// One byte for each zero.
#[derive(Clone, Copy)]
pub(crate) struct Replaced<'a>(pub &'a [u8]);

impl Replaced<'_> {
    pub fn len(self) -> usize {
        self.0.len()
    }

    /// What lies beyond so many bytes of content, which steer nobody.
    pub fn after(self, content: u64) -> Self {
        Self(&self.0[content.min(self.0.len() as u64) as usize..])
    }

    pub fn differs(self) -> bool {
        self.0.iter().any(|&byte| byte != 0)
    }

    /// Whether they differ, and the zeros are few enough to be the high bytes of a length of four.
    pub fn may_start_length(self) -> bool {
        self.differs() && self.len() < size_of::<u32>()
    }
}
