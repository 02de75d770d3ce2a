//! The records of flows, on their way to a history and, as the event `flow_ended`, to the rules.

use std::ops::Range;

use seine_history::{Ending, Outcome, Record};
use seine_model::MS;
use seine_model::{Burst, Event, EventData, EventKind, Moment, Needs, Stamp, Time};
use seine_records::{Out, Recorder};

/// Takes the records for a history.
pub(crate) type History<'a> = &'a mut dyn FnMut(&Record);

/// It is there only while some rule or a history wants records.
pub(crate) struct Recording {
    pub recorder: Recorder,
    pub has_history: bool,
    has_rules: bool,
    /// The events that wait for their place among those of flows, latest first, each with its name.
    waiting: Vec<(Event<'static>, String)>,
}

impl Recording {
    pub fn new(recorder: Recorder, needs: &Needs) -> Box<Self> {
        let has_rules = needs.events.contains(&EventKind::FlowEnded);
        Box::new(Self { recorder, has_history: needs.history, has_rules, waiting: Vec::new() })
    }

    /// For other rules from `now` on. A history that ends gets what has been counted so far.
    pub fn follow(
        own: &mut Option<Box<Self>>,
        (needs, secret): (&Needs, u64),
        now: Time,
        history: History,
    ) {
        let mut recorder = own.take().map(|it| (it.recorder, it.has_history));
        if let Some((recorder, true)) = recorder.as_mut().filter(|_| !needs.records()) {
            recorder.finish(now, &mut |record, _| history(record));
        }
        if needs.records() {
            *own =
                Some(Self::new(recorder.map_or_else(|| Recorder::new(secret), |it| it.0), needs));
        }
    }

    /// Each of these three comes just before the same call of flows.
    pub fn burst(&mut self, burst: &Burst, span: Range<Time>, history: History) {
        self.write(history, |recorder, out| recorder.burst(burst, span, out));
    }

    pub fn advance(&mut self, until: Time, history: History) {
        self.write(history, |recorder, out| recorder.advance(until, out));
    }

    pub fn end_sources(&mut self, now: Time, has_ended: impl Fn(Stamp) -> bool, history: History) {
        let has_ended = |source| has_ended(Stamp { time: now, source, tie: 0 });
        self.write(history, |recorder, out| recorder.end_sources(now, has_ended, out));
    }

    fn write(&mut self, history: History, work: impl FnOnce(&mut Recorder, Out)) {
        let before = self.waiting.len();
        work(&mut self.recorder, &mut |record, first| {
            if self.has_history {
                history(record);
            }
            if self.has_rules {
                self.waiting.push((event_of(record, first), record.name.into()));
            }
        });
        if self.waiting.len() > before {
            // A datagram's fragments can begin two records.
            let place =
                |it: &Event| (it.moment, it.endpoints.client_port, it.endpoints.server_port);
            self.waiting.sort_by_key(|(event, _)| std::cmp::Reverse(place(event)));
        }
    }

    /// Passes on the events that come before this moment.
    #[inline(always)]
    pub fn release(own: &mut Option<Box<Self>>, moment: Moment, emit: impl FnMut(&Event)) {
        if let Some(own) = own.as_mut().filter(|own| !own.waiting.is_empty()) {
            own.release_waiting(moment, emit);
        }
    }

    #[inline(never)]
    fn release_waiting(&mut self, moment: Moment, mut emit: impl FnMut(&Event)) {
        while let Some((event, text)) = self.waiting.pop_if(|(event, _)| event.moment < moment) {
            let mut event: Event = event;
            if let EventData::FlowEnded { name, .. } = &mut event.data {
                *name = text.as_bytes();
            }
            emit(&event);
        }
    }
}

/// The first moment at this time.
pub(crate) fn start_of(time: Time) -> Moment {
    Moment { time, cause: Stamp::default() }
}

fn event_of(record: &Record, first: Stamp) -> Event<'static> {
    let data = EventData::FlowEnded {
        client_packets: record.to_server.packets as u32,
        server_packets: record.to_client.packets as u32,
        client_bytes: record.to_server.bytes,
        server_bytes: record.to_client.bytes,
        duration_ms: ((record.end - record.start) / MS) as u32,
        answered: record.outcome == Outcome::Answered,
        goes_on: record.ending == Ending::Lasting,
        name: b"",
    };
    let (moment, flow_serial) =
        (Moment { time: record.due, cause: first }, (record.start / MS) as u32);
    Event { moment, endpoints: record.ends, flow_serial, is_unasked: false, data }
}
