//! A change of rules, with its lists. Control asks for those that it lacks, piece by piece. The
//! change is made once the workers have them too, and all nodes have built the rules, so that no alert waits.

use std::time::Duration;

use seine_lists::{List, ListHash};

use crate::message::control::{Reply, Request};
use crate::message::lists::ListPiece;
use crate::message::tuning::ms;

const ASK_EVERY: Duration = ms(50);
/// A node that takes longer must not hold the change up. It then holds up its own shards.
const WAIT_FOR_WORKERS: Duration = ms(30_000);

pub(super) struct RuleChange {
    /// Without entries.
    request: Request,
    lists: Vec<List>,
    sent: Vec<ListHash>,
    /// For the workers.
    waited: Duration,
}

pub(super) enum Step {
    Request(Request),
    /// After this pause, whether the workers have these.
    Ask(Duration, Vec<ListHash>),
    Done(Result<Reply, String>),
}

impl RuleChange {
    /// Takes the entries out of a request. `None` if it is for something else.
    pub fn of(request: &mut Request) -> Option<Self> {
        let (Request::SetRules(rules) | Request::AmendRules { rules, .. }) = request else {
            return None;
        };
        let lists = rules.lists.values_mut().filter_map(|list| list.entries.take()).collect();
        Some(Self { request: request.clone(), lists, sent: Vec::new(), waited: Duration::ZERO })
    }

    pub fn hear(&mut self, reply: Reply) -> Step {
        match reply {
            Reply::WantsList { hash, offset, most_bytes } => {
                match self.lists.iter().find(|list| *list.hash() == hash) {
                    None => {
                        Step::Done(Err("these rules name a list that the cluster lacks".into()))
                    }
                    Some(list) if offset < list.image().len() => {
                        Step::Request(Request::OfferList(ListPiece::of(list, offset, most_bytes)))
                    }
                    Some(_) => {
                        self.sent.push(hash);
                        Step::Ask(Duration::ZERO, self.sent.clone())
                    }
                }
            }
            Reply::WorkersHave(false) if self.waited < WAIT_FOR_WORKERS => {
                self.waited += ASK_EVERY;
                Step::Ask(ASK_EVERY, self.sent.clone())
            }
            Reply::WorkersHave(_) => Step::Request(self.request.clone()),
            Reply::NotBuiltBy(node) => Step::Done(Err(format!(
                "the rules stay as they were, since {node} has not built the new ones in time and \
                 alerts would wait for it. It goes on building them, so run the command again in a \
                 moment, or give that machine more CPU"
            ))),
            reply => Step::Done(Ok(reply)),
        }
    }
}
