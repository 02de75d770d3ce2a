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
    /// The history's, if it and the rules began to want records at different times.
    /// Neither may get a packet from before its own start.
    pub apart: Option<Recorder>,
    pub has_history: bool,
    has_rules: bool,
    /// The events that wait for their place among those of flows, latest first, each with its name.
    waiting: Vec<(Event<'static>, String)>,
}

impl Recording {
    pub fn new(recorder: Recorder, needs: &Needs) -> Box<Self> {
        let (has_history, has_rules) = (needs.history, wants_events(needs));
        Box::new(Self { recorder, apart: None, has_history, has_rules, waiting: Vec::new() })
    }

    /// For other rules from `now` on. A history that ends gets what has been counted so far.
    pub fn follow(
        own: &mut Option<Box<Self>>,
        (needs, secret): (&Needs, u64),
        now: Time,
        history: History,
    ) {
        let Some(earlier) = own.take() else {
            *own = needs.records().then(|| Self::new(Recorder::new(secret), needs));
            return;
        };
        let Self { recorder, apart, has_history, has_rules, .. } = *earlier;
        if has_history && !needs.history {
            apart.as_ref().unwrap_or(&recorder).show_open(now, &mut |record, _| history(record));
        }
        let (fresh, wants_events) = (|| Recorder::new(secret), wants_events(needs));
        let (recorder, apart) = match (has_rules && wants_events, has_history && needs.history) {
            (true, true) => (recorder, apart),
            (true, false) => (recorder, needs.history.then(fresh)),
            (false, true) if wants_events => (fresh(), Some(recorder)),
            (false, true) => (apart.unwrap_or(recorder), None),
            (false, false) => (fresh(), None),
        };
        *own = needs.records().then(|| Box::new(Self { apart, ..*Self::new(recorder, needs) }));
    }

    pub fn recorders(&mut self) -> impl Iterator<Item = &mut Recorder> {
        std::iter::once(&mut self.recorder).chain(&mut self.apart)
    }

    pub fn memory_bytes(&self) -> usize {
        self.recorder.memory_bytes() + self.apart.as_ref().map_or(0, Recorder::memory_bytes)
    }

    /// Each of these three comes just before the same call of flows.
    pub fn burst(&mut self, burst: &Burst, span: Range<Time>, history: History) {
        self.write(history, |recorder, out| recorder.burst(burst, span.clone(), out));
    }

    pub fn advance(&mut self, until: Time, history: History) {
        self.write(history, |recorder, out| recorder.advance(until, out));
    }

    pub fn end_sources(&mut self, now: Time, has_ended: impl Fn(Stamp) -> bool, history: History) {
        let has_ended = &|source| has_ended(Stamp { time: now, source, tie: 0 });
        self.write(history, |recorder, out| recorder.end_sources(now, has_ended, out));
    }

    fn write(&mut self, history: History, work: impl Fn(&mut Recorder, Out)) {
        let (before, is_shared) = (self.waiting.len(), self.has_history && self.apart.is_none());
        self.apart.iter_mut().for_each(|it| work(it, &mut |record, _| history(record)));
        work(&mut self.recorder, &mut |record, first| {
            if is_shared {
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

fn wants_events(needs: &Needs) -> bool {
    needs.events.contains(&EventKind::FlowEnded)
}

fn event_of(record: &Record, (first, flow_serial): (Stamp, u32)) -> Event<'static> {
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
    let moment = Moment { time: record.due, cause: first };
    Event { moment, endpoints: record.ends, flow_serial, is_unasked: false, data }
}
