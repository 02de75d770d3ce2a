//! Builds events, and runs them through the unsliced and the sliced program at once.
#![allow(dead_code, reason = "each test file uses a part")]

pub mod price;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use seine_model::{
    Addr, Alert, Endpoints, Event, EventData, EventKind, Moment, SECOND, Stamp, Time, Value,
};
use seine_protocols::Service;
use seine_rules::{Central, Keyed, Local, Program, RuleSet, Whole};

/// A multiple of every window in use.
pub const START: Time = 1_800_000_000 * SECOND;

pub fn addr(text: &str) -> Addr {
    text.parse::<IpAddr>().unwrap().into()
}

/// 10.0.0.0 plus `number`.
pub fn host(number: u32) -> Addr {
    Addr::v4(0x0a00_0000 + number)
}

pub fn event(kind: EventKind, client: Addr, server: Addr, server_port: u16) -> Event<'static> {
    Event {
        moment: Moment::default(),
        endpoints: Endpoints {
            client,
            server,
            client_port: 40_000,
            server_port,
            proto: 6,
            zone: 0,
        },
        flow_serial: 0,
        is_unasked: false,
        data: data(kind, &[]),
    }
}

/// A login is over FTP, and a packet from the client.
fn data<'a>(kind: EventKind, fields: &[(&str, Value<'a>)]) -> EventData<'a> {
    let usual =
        [("service", Value::Number(Service::Ftp as u64)), ("from_client", Value::Number(1))];
    EventData::with_fields(kind, &[fields, &usual].concat())
}

pub fn with_fields<'a>(event: Event<'a>, fields: &[(&str, Value<'a>)]) -> Event<'a> {
    Event { data: data(event.kind(), fields), ..event }
}

/// Those that this kind of event lacks are left out.
pub fn with_texts<'a>(event: Event<'a>, texts: &[(&str, &'a [u8])]) -> Event<'a> {
    with_fields(event, &Vec::from_iter(texts.iter().map(|&(name, text)| (name, Value::Text(text)))))
}

/// `text` may be empty, for the built-in rules.
pub fn rule_set(text: &str, sets: &[&str]) -> RuleSet {
    let sets: Vec<String> = sets.iter().map(ToString::to_string).collect();
    let settings = RuleSet::load(None, &sets).unwrap().settings;
    let text = if text.is_empty() { "use builtin" } else { text };
    RuleSet { settings, ..RuleSet::from_files(vec![("test.seine".into(), text.into())]) }
}

pub fn compile(text: &str, sets: &[&str]) -> Arc<Program> {
    Arc::new(Program::compile(&rule_set(text, sets)).unwrap())
}

/// Whether a partition's update is a report of attempts. It makes one for a key and a batch.
pub fn is_report((_, order, _): &(u64, seine_model::Order, Vec<u8>)) -> bool {
    order.moment == seine_rules::end_of_instant(order.moment.time).moment || order.step == u32::MAX
}

pub struct Run {
    pub whole: Whole,
    pub shards: [Local; 3],
    pub partitions: [Keyed; 3],
    pub central: Central,
    pub now: Time,
    /// If not, only the unsliced program runs, which is faster.
    pub is_sliced: bool,
    pub alerts: Vec<Alert>,
    /// The sizes of the updates that shards have sent, and how many reached the central tier,
    /// apart from reports.
    pub updates: Vec<usize>,
    pub central_updates: usize,
    /// The `answer_due` events that flows would raise, by their time and their order.
    due: BTreeMap<(Time, usize), Event<'static>>,
    sent: usize,
}

impl Run {
    pub fn new(text: &str, sets: &[&str]) -> Self {
        let program = compile(text, sets);
        Self {
            whole: Whole::new(program.clone()),
            shards: [(); 3].map(|()| Local::new(program.clone(), 1)),
            partitions: [(); 3].map(|()| Keyed::new(program.clone(), 1)),
            central: Central::new(program, 1),
            now: START,
            is_sliced: true,
            alerts: Vec::new(),
            updates: Vec::new(),
            central_updates: 0,
            due: BTreeMap::new(),
            sent: 0,
        }
    }

    pub fn set_program(&mut self, text: &str, sets: &[&str]) {
        let program = compile(text, sets);
        self.whole.set_program(program.clone(), self.now);
        self.shards.iter_mut().for_each(|shard| shard.set_program(program.clone(), self.now));
        self.partitions.iter_mut().for_each(|keyed| keyed.set_program(program.clone(), self.now));
        self.central.set_program(program, self.now);
    }

    /// Stamps the event with `now`.
    pub fn send(&mut self, event: Event) {
        self.wait(0);
        if let Some(patience) = event.kind().patience() {
            self.sent += 1;
            let Event { moment, endpoints, flow_serial, .. } = event;
            let due = Event {
                moment,
                endpoints,
                flow_serial,
                is_unasked: false,
                data: EventData::AnswerDue { after_loss: false },
            };
            self.due.insert((self.now + patience, self.sent), due);
        }
        self.handle(event, self.now);
    }

    pub fn wait(&mut self, span: Time) {
        self.now += span;
        while let Some(first) = self.due.first_entry().filter(|first| first.key().0 <= self.now) {
            let ((time, _), event) = first.remove_entry();
            self.handle(event, time);
        }
    }

    /// Checks that both ways raise the same alerts.
    fn handle(&mut self, mut event: Event, time: Time) {
        event.moment = Moment::of_packet(Stamp { time, source: 0, tie: 0 });
        if !self.is_sliced {
            return self.whole.event(&event, &mut self.alerts);
        }
        let (mut expected, mut found, mut routed, mut onward) = (vec![], vec![], vec![], vec![]);
        self.whole.event(&event, &mut expected);
        let shard = (event.endpoints.client.0 ^ event.endpoints.server.0) % 3;
        self.shards[shard as usize].event(&event, &mut routed);
        for (route, order, bytes) in routed {
            self.updates.push(bytes.len());
            self.partitions[route as usize % 3].apply(&[(order, &bytes)], &mut onward).unwrap();
        }
        self.central_updates += onward.iter().filter(|update| !is_report(update)).count();
        let mut onward = Vec::from_iter(onward.iter().map(|(_, order, it)| (*order, &it[..])));
        onward.sort_by_key(|(order, _)| *order);
        self.central.apply(&onward, &mut found).unwrap();
        [&mut expected, &mut found]
            .into_iter()
            .for_each(|alerts| alerts.sort_by_key(|a| a.rule.clone()));
        assert_eq!(expected, found);
        self.alerts.extend(found);
    }

    pub fn fail(&mut self, client: Addr, server: Addr, port: u16) {
        self.send(event(EventKind::AttemptFailed, client, server, port));
    }

    pub fn miss(&mut self, client: Addr, server: Addr, port: u16) {
        self.send(event(EventKind::ContactMissed, client, server, port));
    }

    pub fn login(&mut self, succeeded: bool, client: Addr, server: Addr, user: &str) {
        let kind = if succeeded { EventKind::LoginSucceeded } else { EventKind::LoginFailed };
        self.send(with_texts(event(kind, client, server, 21), &[("user", user.as_bytes())]));
    }

    /// Each alert since the last call, as its rule and subject.
    pub fn raised(&mut self) -> Vec<String> {
        self.alerts.drain(..).map(|alert| format!("{} {}", alert.rule, alert.subject)).collect()
    }
}

pub const NOTHING: [&str; 0] = [];
