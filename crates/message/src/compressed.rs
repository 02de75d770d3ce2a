//! Checkpoints and images as they are sent and stored. Three disks and their links carry each byte, and
//! that costs more than to compress it once.
//!
//! ```text
//! state = block* [bytes that are not compressed, as all were up to format 8]
//! block = MARK columns:u8 plain_length:u32 length:u32, and a zstd frame for each column
//! ```

use std::borrow::Cow;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::compress_bound;

/// No saved state begins so. Those begin with a small version, or with a mark from 0x80 to 0x82, or 0xc0.
const MARK: [u8; 4] = *b"\xe5zst";
const HEAD_BYTES: usize = MARK.len() + 9;
/// It bounds the memory beside the result. zstd would look only half as far back anyway.
const BLOCK_BYTES: usize = 1 << 20;
/// The quickest that also codes single bytes by how common they are.
const LEVEL: i32 = 1;

/// The results of several calls can be joined. Records of one size shrink more with a column for each of their bytes.
pub fn compress(plain: &[u8], columns: u8) -> Vec<u8> {
    let (mut out, mut column) = (Vec::new(), Vec::new());
    let mut compressor = Compressor::new(LEVEL).expect("the level exists");
    let mut put = |bytes: &[u8], out: &mut Vec<u8>| {
        out.reserve(compress_bound(bytes.len()));
        let mut end = std::io::Cursor::new(out);
        end.set_position(end.get_ref().len() as u64);
        compressor.compress_to_buffer(bytes, &mut end).expect("it has room for the worst case");
    };
    for block in plain.chunks(BLOCK_BYTES) {
        out.extend(MARK.into_iter().chain([columns]));
        out.extend([block.len() as u32, 0].map(u32::to_le_bytes).as_flattened());
        let start = out.len();
        if columns == 1 {
            put(block, &mut out);
        } else {
            for nth in 0..columns.into() {
                column.clear();
                column.extend(block.iter().skip(nth).step_by(columns.into()));
                put(&column, &mut out);
            }
        }
        let length = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&length.to_le_bytes());
    }
    debug_assert!(expand(&out).as_deref() == Some(plain));
    out.shrink_to_fit();
    out
}

struct Block<'a> {
    columns: usize,
    plain_bytes: usize,
    frames: &'a [u8],
}

fn take_block<'a>(unread: &mut &'a [u8]) -> Option<Block<'a>> {
    let [_, _, _, _, columns, a, b, c, d, length @ ..] = *unread.first_chunk::<HEAD_BYTES>()?;
    let plain_bytes = u32::from_le_bytes([a, b, c, d]) as usize;
    let frames;
    (frames, *unread) =
        unread[HEAD_BYTES..].split_at_checked(u32::from_le_bytes(length) as usize)?;
    let block = Block { columns: columns.into(), plain_bytes, frames };
    (columns > 0 && plain_bytes <= BLOCK_BYTES).then_some(block)
}

/// None if it is malformed.
pub fn expand(mut stored: &[u8]) -> Option<Cow<'_, [u8]>> {
    let mut blocks = Vec::new();
    while stored.starts_with(&MARK) {
        blocks.push(take_block(&mut stored)?);
    }
    if blocks.is_empty() {
        return Some(stored.into());
    }
    let (mut out, mut decompressor) = (Vec::new(), Decompressor::new().ok()?);
    out.try_reserve_exact(blocks.iter().map(|it| it.plain_bytes).sum::<usize>() + stored.len())
        .ok()?;
    for Block { columns, plain_bytes, frames } in blocks {
        let start = out.len();
        out.resize(start + plain_bytes, 0);
        let block = &mut out[start..];
        (decompressor.decompress_to_buffer(frames, block).ok()? == plain_bytes).then_some(())?;
        if columns > 1 {
            let by_column = block.to_vec();
            let mut by_column = by_column.into_iter();
            for nth in 0..columns {
                let places = block.iter_mut().skip(nth).step_by(columns);
                places.zip(&mut by_column).for_each(|(place, byte)| *place = byte);
            }
        }
    }
    out.extend_from_slice(stored);
    Some(out.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn records(bytes: usize) -> Vec<u8> {
        let rng = &mut fastrand::Rng::with_seed(1);
        Vec::from_iter((0..bytes).map(|at| if at % 16 < 8 { at as u8 % 16 } else { rng.u8(..) }))
    }

    #[test]
    fn parts_of_any_size_come_back_joined_and_so_does_what_was_never_compressed() {
        for bytes in [0, 1, 15, 16, 17, 5_000, BLOCK_BYTES, 2 * BLOCK_BYTES + 9] {
            let plain = records(bytes);
            let stored = [compress(&plain, 16), compress(&plain, 1), plain.clone()].concat();
            assert!(*expand(&stored).unwrap() == plain.repeat(3), "{bytes}");
            assert!(*expand(&plain).unwrap() == plain);
        }
    }

    #[test]
    fn columns_that_never_change_take_no_room() {
        assert!(compress(&records(160_000), 16).len() < 81_000);
    }

    #[test]
    fn a_cut_block_is_malformed_and_no_change_is_a_panic() {
        let stored = compress(&records(500), 16);
        for at in MARK.len()..stored.len() {
            assert_eq!(expand(&stored[..at]), None);
            let mut changed = stored.clone();
            changed[at] ^= 0x11;
            assert!(expand(&changed).is_none_or(|plain| plain.len() <= BLOCK_BYTES));
        }
    }

    #[test]
    fn opens_a_saved_sample() {
        let frame = |text: &[u8]| [b"\x28\xb5\x2f\xfd\x20\x02\x11\0\0", text].concat();
        let stored =
            [&b"\xe5zst\x02\x04\0\0\0\x16\0\0\0"[..], &frame(b"ac"), &frame(b"bd"), b"e"].concat();
        assert_eq!(*expand(&stored).unwrap(), *b"abcde");
    }
}
