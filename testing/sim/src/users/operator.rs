//! Those who ask control for things.

use std::time::Duration;

use seine_cluster::{Actor, Input, Now, Operator, Outbox, PoolSize, Reply, Request};

use super::ClientEnv;
use crate::check::Promise;
use crate::world::Program;

const ASK_EVERY: Duration = Duration::from_millis(200);
/// Storms so also find keepers that wait for their order.
const FOUNDS_AT: Duration = Duration::from_millis(800);

/// Makes the record's requests one by one, and between them asks for the status.
pub struct Administrator {
    env: ClientEnv,
    control: Operator,
    /// When the open question was asked, and whether it is a request.
    asked: Option<(Duration, bool)>,
    next_at: Duration,
    is_founding: bool,
    /// The last that control has confirmed.
    pool_size: Option<PoolSize>,
}

impl Administrator {
    pub fn new(env: ClientEnv) -> Self {
        let control = Operator::new(env.seeds(), env.nonce);
        Self {
            env,
            control,
            asked: None,
            next_at: Duration::ZERO,
            is_founding: false,
            pool_size: None,
        }
    }

    fn found(&mut self, now: Now) {
        let mut record = self.env.record.lock();
        if record.is_founded || self.env.time(now) < FOUNDS_AT {
            return;
        }
        if !std::mem::replace(&mut self.is_founding, true) {
            self.control.start_founding(true);
        } else if self.control.survey(now).is_some_and(|it| it.is_ok_and(|it| it.is_founded())) {
            self.control.stop_survey();
            (record.is_founded, self.is_founding) = (true, false);
        }
    }

    fn ask(&mut self, now: Now) {
        let record = self.env.record.lock();
        match record.requests.front() {
            Some(request) => self.control.request(request.clone()),
            None if record.wants_rules && record.rules.is_none() => self.control.ask_rules(),
            None => self.control.ask_status(),
        }
        self.asked = Some((self.env.time(now), !record.requests.is_empty()));
    }

    fn hear(&mut self, now: Now, reply: Result<Reply, String>) {
        let Some((asked_at, was_request)) = self.asked.take() else { return };
        if let Err(why) = &reply {
            self.env.tell(now, format!("turned down: {why}"));
        }
        if let Ok(Reply::Status(status)) = &reply
            && self.pool_size.is_some_and(|confirmed| status.pool_size != Some(confirmed))
        {
            self.env.complain(now, Promise::Kept, format!("the pool is {:?}", status.pool_size));
        }
        let mut record = self.env.record.lock();
        if let (Some(Request::Scale(size)), Ok(_)) =
            (record.requests.pop_front_if(|_| was_request), &reply)
        {
            self.pool_size = Some(size);
        }
        self.next_at = now.uptime;
        match reply {
            Ok(Reply::Status(status)) => {
                let had_totals = record.status.as_ref().is_some_and(|(_, was)| was.saved_ns > 0);
                let says_so =
                    status.problems.iter().any(|text| text.contains("totals are from before"));
                let misleads = had_totals && status.saved_ns == 0 && !says_so;
                if status.packets.refused_by_reason.contains_key(&seine_capture::Refusal::Overload)
                {
                    record.shed_by.get_or_insert(asked_at);
                }
                record.status = Some((asked_at, *status));
                self.next_at += ASK_EVERY;
                drop(record);
                if misleads {
                    self.env.complain(now, Promise::AppliedOnce, "the totals fell to 0".into());
                }
            }
            Ok(Reply::Rules(mut rules)) => {
                let given =
                    record.lists.iter().chain(self.env.scenario.charter.rules.lists.values());
                for list in rules.iter_mut().flat_map(|from| from.rules.lists.values_mut()) {
                    list.entries = given
                        .clone()
                        .find(|it| it.hash == list.hash)
                        .and_then(|it| it.entries.clone());
                }
                record.rules = Some(rules)
            }
            Ok(Reply::Sessions(sessions)) => {
                record.has_registered = true;
                let sources = record.sources.iter_mut().zip(&self.env.scenario.sources);
                let together = sources.filter(|(_, source)| source.registers_with_others());
                for ((ingested, _), session) in together.zip(sessions) {
                    ingested.first_session = Some(session);
                }
            }
            _ => {}
        }
    }
}

impl Actor for Administrator {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        self.control.handle(now, input, out);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if let Some(reply) = self.control.poll() {
            self.hear(now, reply);
        }
        self.found(now);
        let is_due = |(at, _): &mut _| *at <= self.env.time(now) && !self.is_founding;
        let lost = self.env.record.lock().lost.take_if(is_due);
        if let Some((_, keeper)) = lost {
            self.env.tell(now, format!("presumes {keeper} lost"));
            self.control.start_survey(&[keeper]);
        }
        if self.asked.is_none() && self.next_at <= now.uptime {
            self.ask(now);
        }
        let due = self.control.drive(now, out);
        let founds_in = FOUNDS_AT.checked_sub(self.env.time(now)).filter(|it| !it.is_zero());
        let due = founds_in.map_or(due, |wait| due.min(now.uptime + wait));
        if self.asked.is_some() { due } else { due.min(self.next_at) }
    }
}

impl Program for Administrator {}

/// Asks for a change with a reader's credential.
pub struct UnauthorizedClient {
    env: ClientEnv,
    control: Operator,
    is_answered: bool,
}

impl UnauthorizedClient {
    pub fn new(env: ClientEnv, request: Request) -> Self {
        let mut control = Operator::new(env.seeds(), env.nonce);
        control.request(request);
        Self { env, control, is_answered: false }
    }
}

impl Actor for UnauthorizedClient {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        self.control.handle(now, input, out);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if let Some(reply) = self.control.poll() {
            self.is_answered = true;
            if !reply.as_ref().is_err_and(|why| why.contains("role")) {
                self.env.complain(now, Promise::Roles, format!("a reader got {reply:?}"));
            }
        }
        self.control.drive(now, out)
    }
}

impl Program for UnauthorizedClient {
    fn has_exited(&self) -> bool {
        self.is_answered
    }
}
