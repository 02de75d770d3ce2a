//! Bytes that need no allocation when they are few.

const INLINE_BYTES: usize = 22;

pub enum Blob {
    Inline { len: u8, bytes: [u8; INLINE_BYTES] },
    Heap(Box<[u8]>),
}

impl Blob {
    #[inline]
    pub fn new(from: &[u8]) -> Self {
        let mut bytes = [0; INLINE_BYTES];
        let Some(room) = bytes.get_mut(..from.len()) else { return Self::Heap(from.into()) };
        room.copy_from_slice(from);
        Self::Inline { len: from.len() as u8, bytes }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        if let Self::Heap(bytes) = self { bytes.len() } else { 0 }
    }
}

impl std::ops::Deref for Blob {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline { len, bytes } => &bytes[..usize::from(*len)],
            Self::Heap(bytes) => bytes,
        }
    }
}
