//! Ties a capture's count of frames to its interface's, so that a gap between two captures shows.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};
use std::{fs, io};

use seine_model::GOLDEN_RATIO;
use socket2::Socket;

use super::sys::get_option;

const SO_NETNS_COOKIE: libc::c_int = 71;
/// Sampling ends once so many samples in a row give one exact offset, or else after this long.
const SAMPLES_THAT_AGREE: usize = 32;
const LONGEST_SAMPLING: Duration = Duration::from_millis(20);

/// Names this boot and the socket's network namespace.
pub fn host(socket: &Socket) -> u64 {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    // A namespace's inode may be used again, so it serves only where the kernel has no cookie.
    let namespace = get_option(socket, libc::SOL_SOCKET, SO_NETNS_COOKIE)
        .or_else(|_| fs::metadata("/proc/thread-self/ns/net").map(|file| file.ino()));
    name(0, boot.into_iter().map(u64::from).chain(namespace))
}

/// The same in every process and build, since it is stored.
pub fn name(host: u64, words: impl Iterator<Item = impl Into<u64>>) -> u64 {
    words.fold(host, |mixed, word| (mixed.rotate_left(29) ^ word.into()).wrapping_mul(GOLDEN_RATIO))
}

/// Whether an interface's count is further behind a capture's `place` in it than frames on their way explain.
/// Those that `tc mirred ingress` brings, for one, move no count.
pub fn is_too_low(count: u64, place: i64, captured: u64) -> bool {
    const ON_THEIR_WAY: u64 = 16;
    const TOLERATED_ONE_IN: u64 = 8;

    place.wrapping_sub(count as i64) > (ON_THEIR_WAY + captured / TOLERATED_ONE_IN) as i64
}

/// The bounds that one reading of the interface's count, between two of the socket's, puts on the
/// offset between them. They are wrong if a frame was on its way from one to the other.
pub type Sample = [i64; 2];

/// The offset that most samples allow.
pub fn offset(mut sample: impl FnMut() -> io::Result<Sample>) -> io::Result<i64> {
    let (began, mut samples, mut agreeing) = (Instant::now(), Vec::new(), 0);
    while samples.len() < SAMPLES_THAT_AGREE || began.elapsed() < LONGEST_SAMPLING {
        let next @ [least, most] = sample()?;
        agreeing = if least == most && samples.last() == Some(&next) { agreeing + 1 } else { 0 };
        if agreeing == SAMPLES_THAT_AGREE {
            return Ok(least);
        }
        samples.push(next);
    }
    Ok(most_allowed(&samples))
}

/// Marzullo's algorithm: the middle of the range that lies within the most samples.
fn most_allowed(samples: &[Sample]) -> i64 {
    let edges = samples.iter().flat_map(|&[least, most]| [(least, 1), (most + 1, -1)]);
    let mut edges: Vec<(i64, i32)> = edges.collect();
    edges.sort_unstable();
    let mut depth = 0;
    let ranges = edges.windows(2).map(|pair| {
        depth += pair[0].1;
        (depth, pair[0].0.midpoint(pair[1].0 - 1))
    });
    ranges.max_by_key(|&(depth, _)| depth).map_or(0, |(_, middle)| middle)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offset_is_the_one_that_most_samples_allow() {
        assert_eq!(most_allowed(&[[7, 7], [8, 8], [5, 7], [7, 9], [3, 3]]), 7);
        assert_eq!(most_allowed(&[[0, 6], [4, 20], [2, 9]]), 5);
    }
}
