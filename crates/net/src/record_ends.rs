//! Finds where TLS records end. The library must get no byte beyond one, since that may be bare.

/// It ends in the length of the record's body.
const HEADER_BYTES: usize = 5;

#[derive(Default)]
pub struct RecordEnds {
    header_seen: usize,
    /// While the header is read, its last two bytes so far.
    body_left: u16,
}

impl RecordEnds {
    /// Takes from the stream's next bytes those of the present record.
    pub fn take<'a>(&mut self, unread: &mut &'a [u8]) -> &'a [u8] {
        let in_header = unread.len().min(HEADER_BYTES - self.header_seen);
        for &byte in &unread[..in_header] {
            self.body_left = self.body_left << 8 | u16::from(byte);
        }
        self.header_seen += in_header;
        let in_body = (unread.len() - in_header).min(self.body_left.into());
        self.body_left -= in_body as u16;
        if (self.header_seen, self.body_left) == (HEADER_BYTES, 0) {
            self.header_seen = 0;
        }
        unread.split_off(..in_header + in_body).unwrap_or_default()
    }
}

#[test]
fn no_piece_spans_two_records_however_the_stream_is_cut() {
    let record = |len: u16| [&[23, 3, 3][..], &len.to_be_bytes(), &vec![1; len.into()]].concat();
    let stream = [0, 300, 1, 256].map(record).concat();
    for cut in (1..12).chain([stream.len()]) {
        let (mut record_ends, mut taken, mut ends) = (RecordEnds::default(), 0, Vec::new());
        for mut unread in stream.chunks(cut) {
            while !unread.is_empty() {
                taken += record_ends.take(&mut unread).len();
                ends.extend((record_ends.header_seen == 0).then_some(taken));
            }
        }
        assert_eq!(ends, [5, 310, 316, 577]);
    }
}
