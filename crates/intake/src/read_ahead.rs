use seine_capture::Frame;

/// A copy of a frame that was read too early.
pub struct ReadAhead {
    frame: Frame<'static>,
    data: Vec<u8>,
}

impl ReadAhead {
    #[inline(always)]
    pub fn new(frame: &Frame) -> Self {
        Self { frame: Frame { data: &[], ..*frame }, data: frame.data.to_vec() }
    }

    pub fn frame(&self) -> Frame<'_> {
        Frame { data: &self.data, ..self.frame }
    }
}
