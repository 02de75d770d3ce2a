//! Whether the servers' replies, and whole handshakes, pass a tap. Only workers can tell, since one tap may carry what
//! another lacks.

use std::collections::VecDeque;
use std::time::Duration;

use seine_detect::{Conversations, Handshakes};

use crate::timers::SHOWS_FOR;
use crate::total;

/// A quiet link may show a few such conversations and no others.
const LEAST_UNSEEN: u64 = 10;

#[derive(Default)]
pub(crate) struct Replies {
    recent: VecDeque<(Duration, Conversations, Handshakes)>,
    pub omissions: u64,
}

impl Replies {
    pub fn hear(&mut self, conversations: Conversations, handshakes: Handshakes, now: Duration) {
        while self.recent.pop_front_if(|(at, ..)| now - *at >= SHOWS_FOR).is_some() {}
        self.recent.push_back((now, conversations, handshakes));
    }

    pub fn count_omissions(&mut self, count: u64) {
        self.omissions = self.omissions.saturating_add(count);
    }

    /// The percentage of recent handshakes that lacked a half, if most did.
    pub fn mostly_halved(&self, now: Duration) -> Option<u64> {
        let mut sum = Handshakes::default();
        self.recent.iter().filter(|(at, ..)| now - *at < SHOWS_FOR).for_each(|it| sum += it.2);
        sum.mostly_halved()
    }

    /// The percentage of recent conversations that showed no reply, if most clients' did not.
    pub fn mostly_unseen(&self, now: Duration) -> Option<u64> {
        let mut sum = Conversations::default();
        self.recent.iter().filter(|(at, ..)| now - *at < SHOWS_FOR).for_each(|it| sum += it.1);
        let [unseen, seen] = [0, 1].map(|side| total(sum.0.map(|group| group[side].into())));
        let votes: i32 = sum.0.iter().map(|[unseen, seen]| unseen.cmp(seen) as i32).sum();
        (unseen >= LEAST_UNSEEN && votes > 0).then(|| 100 * unseen / (unseen + seen))
    }
}

#[test]
fn only_a_recent_majority_of_some_size_counts_and_one_client_is_none() {
    let mut replies = Replies::default();
    let mut after = |second, groups: [[u32; 2]; 3]| {
        let mut conversations = Conversations::default();
        conversations.0[..3].copy_from_slice(&groups);
        replies.hear(conversations, Handshakes::default(), Duration::from_secs(second));
        replies.mostly_unseen(Duration::from_secs(second))
    };
    assert_eq!(after(0, [[3, 0]; 3]), None);
    assert_eq!(after(1, [[3, 2]; 3]), Some(75));
    assert_eq!(after(31, [[1_000, 0], [0, 1], [0, 1]]), None);
    assert_eq!(after(32, [[0, 0], [2, 0], [0, 0]]), Some(99));
    assert_eq!(after(62, [[0, 0]; 3]), None);
}
