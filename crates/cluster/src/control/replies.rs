//! Whether the servers' replies pass a tap. Only workers can tell, since one tap may carry what
//! another lacks.

use std::collections::VecDeque;
use std::time::Duration;

use seine_detect::Conversations;

use super::activity::SHOWS_FOR;
use super::total;

/// A quiet link may show a few such conversations and no others.
const LEAST_UNSEEN: u64 = 10;

#[derive(Default)]
pub(super) struct Replies {
    recent: VecDeque<(Duration, Conversations)>,
}

impl Replies {
    pub fn hear(&mut self, conversations: Conversations, now: Duration) {
        while self.recent.pop_front_if(|(at, _)| now - *at >= SHOWS_FOR).is_some() {}
        self.recent.push_back((now, conversations));
    }

    /// The percentage of recent conversations that showed no reply, if that is most of them.
    pub fn mostly_unseen(&self, now: Duration) -> Option<u64> {
        let recent = || self.recent.iter().filter(|(at, _)| now - *at < SHOWS_FOR).map(|it| it.1);
        let unseen = total(recent().map(|it| it.client_only));
        let seen = total(recent().map(|it| it.both_sides));
        let share = unseen as f64 / (unseen as f64 + seen as f64);
        (unseen >= LEAST_UNSEEN && unseen > seen).then_some((100.0 * share) as u64)
    }
}

#[test]
fn only_a_recent_majority_of_some_size_counts() {
    let mut replies = Replies::default();
    let mut after = |second, both_sides, client_only| {
        replies.hear(Conversations { both_sides, client_only }, Duration::from_secs(second));
        replies.mostly_unseen(Duration::from_secs(second))
    };
    let verdicts =
        [after(0, 0, 9), after(1, 10, 21), after(2, 20, 0), after(32, 0, 10), after(62, 0, 0)];
    assert_eq!(verdicts, [None, Some(75), None, Some(100), None]);
}
