//! The reader's state in version 1 of the saved flows. This shape never changes.

use serde::Deserialize;

use super::{Control, GRAMMAR, MAX_SKIPPED, Sent};
use crate::commands::Commands;
use crate::credentials::Credentials;
use crate::lines::Lines;
use crate::replies::Replies;
use crate::waiting::Waiting;

#[derive(Deserialize)]
pub(crate) struct Ftp {
    commands: Lines,
    lost: bool,
    user: Box<[u8]>,
    #[serde(deserialize_with = "Waiting::load_counted")]
    waiting: Waiting<Box<[u8]>>,
    replies: Replies,
}

impl From<Ftp> for super::Ftp {
    fn from(Ftp { commands, lost, user, waiting, replies }: Ftp) -> Self {
        let commands = Commands::resume(commands.unfinished(), GRAMMAR);
        let waiting = waiting.map(|user| Sent::PassV2(Credentials::of_user(user)));
        // USER waited as a plain command. Its 331 must not be taken for that of a later one.
        let waiting = waiting.with_plain_as(Sent::UserV2, MAX_SKIPPED);
        Self::Cleartext(Control { commands, lost, user, waiting, replies })
    }
}

#[test]
fn pipelined_logins_keep_their_users() {
    use seine_model::EventData;

    use crate::protocol::{Context, Finding};
    use crate::starttls::Cleartext;

    let mut waiting = Waiting::default();
    [None, Some(b"a"[..].into())].into_iter().for_each(|sent| waiting.push(sent));
    let (commands, replies) = Default::default();
    let saved = Ftp { commands, lost: false, user: b"a"[..].into(), waiting, replies };
    let super::Ftp::Cleartext(mut control) = saved.into() else { unreachable!() };
    let (context, mut users) = (Context::default(), Vec::new());
    let emit = &mut |finding: Finding| match finding.data {
        EventData::LoginFailed { user, .. } => users.push([b"-", user].concat()),
        EventData::LoginSucceeded { user, .. } => users.push([b"+", user].concat()),
        _ => {}
    };
    for (from_client, text) in [(true, "USER b\nPASS y\n"), (false, "331 \n530 \n331 \n230 \n")] {
        let mut bytes = text.as_bytes();
        while !bytes.is_empty() {
            control.read(from_client, &mut bytes, context, emit);
        }
    }
    assert_eq!(users, [b"-a", b"+b"]);
}
