//! Sources that an operator has announced. Time waits until a run has brought their frames.

use serde::{Deserialize, Serialize};

use super::Control;
use crate::group::state_machine::Rejection;
use crate::message::control::{Claim, Reply};
use crate::message::ledger::Standing;
use crate::message::map::SourceId;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Expectation {
    /// The session that holds time for it, and has no ingress.
    session: u64,
    /// The source's frames before those that are expected.
    accepted: u64,
}

impl Control {
    pub(super) fn expect(
        &mut self,
        claim: Claim,
        writer: u64,
        accepted: u64,
    ) -> Result<Reply, Rejection> {
        let name = claim.name.clone();
        let reply = self.register(vec![claim], writer)?;
        let (source, info) = self.known_source(&name)?;
        self.expected.insert(source, Expectation { session: info.session, accepted });
        Ok(reply)
    }

    /// Whether it is announced, and no ingress has taken it up.
    pub(crate) fn is_expected(&self, source: SourceId) -> bool {
        self.expected.get(&source).zip(self.progress.get(&source)).is_some_and(|(it, progress)| {
            it.session == progress.session && progress.streams.open.is_empty()
        })
    }

    /// After news of the sources, and before time goes on with it.
    pub(super) fn renew_expectations(&mut self) {
        for (source, mut expectation) in std::mem::take(&mut self.expected) {
            let Some(info) = self.map.sources.get(&source) else { continue };
            let progress = &self.progress[&source];
            let is_given_up = info.abandoned
                || progress.standing.is_sealed() && progress.session == expectation.session;
            let has_come = match info.live {
                true => {
                    !progress.streams.open.is_empty() || progress.session != expectation.session
                }
                false => {
                    progress.standing != Standing::Open
                        && !progress.is_cut
                        && progress.totals.accepted > expectation.accepted
                }
            };
            let is_being_sealed = info.abandoned
                && progress.standing == Standing::Open
                && progress.session == expectation.session;
            if is_given_up && !is_being_sealed || has_come {
                continue;
            } else if progress.standing != Standing::Open {
                let claim = Claim { name: info.name.clone(), live: false, after_session: None };
                expectation.session = self.open_session(claim, !info.writer).number;
            }
            self.expected.insert(source, expectation);
        }
    }
}
