//! Builds the rules that control announces, ahead of their change and beside a node's work.

use std::sync::{Arc, OnceLock};

use seine_detect::Detector;
use seine_rules::RuleSet;

use crate::message::watch::{ComingRules, Prepared};

type Start = fn(Box<dyn FnOnce() + Send>);

/// One for the process, as its cache of programs is. Without it, rules are built in the caller's turn.
static START: OnceLock<Start> = OnceLock::new();

/// `start` must not wait for its job.
pub fn build_rules_with(start: Start) {
    _ = START.set(start);
}

#[derive(Default)]
pub struct Builder {
    coming: Option<(u32, Arc<RuleSet>)>,
    /// From the start of the job. Only a worker node's gives a detector.
    outcome: Option<Arc<OnceLock<Option<Arc<Detector>>>>>,
}

impl Builder {
    pub fn hear(&mut self, coming: Option<ComingRules>) {
        if coming.as_ref().map(|it| it.digest) != self.prepared().map(|it| it.digest) {
            let coming = coming.and_then(|it| Some((it.digest, it.rules?)));
            *self = Self { coming, outcome: None };
        }
    }

    pub fn unstarted(&self) -> Option<Arc<RuleSet>> {
        Some(self.coming.as_ref().filter(|_| self.outcome.is_none())?.1.clone())
    }

    pub fn start(&mut self, build: impl FnOnce() -> Option<Arc<Detector>> + Send + 'static) {
        let outcome = self.outcome.insert(Arc::default()).clone();
        let start = START.get().copied().unwrap_or(|job| job());
        start(Box::new(move || _ = outcome.set(build())));
    }

    pub fn prepared(&self) -> Option<Prepared> {
        let is_built = self.outcome.as_ref().is_some_and(|it| it.get().is_some());
        Some(Prepared { digest: self.coming.as_ref()?.0, is_built })
    }

    pub fn detector(&self) -> Option<(Arc<RuleSet>, Arc<Detector>)> {
        Some((self.coming.as_ref()?.1.clone(), self.outcome.as_ref()?.get()?.clone()?))
    }
}
