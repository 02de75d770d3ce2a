use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Frame;

/// One of an input's last frames, whose stamp only later input can bear out.
#[derive(Debug, Serialize, Deserialize)]
pub struct Doubted {
    pub time: Time,
    link: u16,
    wire_len: u32,
    data: Vec<u8>,
}

impl Doubted {
    pub fn of(&Frame { time, link, wire_len, data, .. }: &Frame) -> Self {
        Self { time, link, wire_len, data: data.into() }
    }

    pub fn followed_at(&self, next_time: Time) -> Frame<'_> {
        let Self { time, link, wire_len, ref data } = *self;
        Frame { time, link, wire_len, data, next_time: Some(next_time) }
    }
}
