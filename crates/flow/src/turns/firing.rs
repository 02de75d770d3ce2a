//! What each timer does when it falls due.

use std::hint::select_unpredictable;

use seine_model::{Event, EventData, Moment, SKEW, Time};

use super::{Turns, awaiting_answers};
use crate::flow::Flow;
use crate::key::Ends;
use crate::life::{Life, effect};
use crate::output::Output;
use crate::plan::Found;
use crate::tcp::Wait;
use crate::timers::{Purpose, Timer};
use crate::wrapped;

impl Turns<'_> {
    #[inline(always)]
    pub(super) fn fire(
        &mut self,
        (found, series): (&mut Found, usize),
        (time, timer): &(Time, Timer),
    ) {
        let &Timer { ref ends, sender, serial: flow_serial, purpose, cause } = timer;
        let (key, moment) = (Ends(ends), Moment { time: *time, cause });
        // A client does not escape its verdict by ending the flow.
        if !purpose.needs_flow() {
            let (endpoints, data) =
                (key.endpoints(sender), EventData::AnswerDue { after_loss: false });
            return (self.emit)(&mut Event {
                moment,
                endpoints,
                flow_serial,
                is_unasked: false,
                data,
            });
        }
        let flow = found.flow(series);
        if !purpose.is_of_stream() && purpose != Purpose::Linger {
            return self.fire_at(flow, timer, *time);
        }
        let was_packed = self.connections.unpack(flow);
        self.fire_at(flow, timer, *time);
        if was_packed || purpose == Purpose::Handshake {
            self.connections.pack_if_lone(flow);
        }
    }

    #[inline(never)]
    fn fire_at(&mut self, flow: &mut Flow, timer: &Timer, time: Time) {
        let &Timer { ref ends, sender, serial: flow_serial, purpose, cause } = timer;
        let (config, key, moment) = (self.config, Ends(ends), Moment { time, cause });
        // A flow that is forgotten at this very time still gets its timers.
        let is_stale = flow.deadline < time
            || flow.serial != flow_serial
                && !(purpose.is_of_stream() && self.connections.is_inherited(flow));
        if purpose.is_of_stream() && !is_stale {
            self.connections.make_whole(flow);
        }
        match purpose {
            Purpose::Wrapper => {
                let is_vain = flow.deadline < time || !wrapped::has_come_to_something(flow.state);
                let Some(wrapper) = self.timers.wrappers.pop_front().filter(|_| is_vain) else {
                    return;
                };
                return (self.emit)(&mut Event {
                    moment,
                    endpoints: wrapper.ends(ends.zone),
                    flow_serial,
                    is_unasked: false,
                    data: wrapped::probed(&wrapper, &key.endpoints(sender)),
                });
            }
            _ if is_stale => return,
            Purpose::Hole(seq) | Purpose::Rest(seq) | Purpose::Unheard(seq) => {
                let wait = {
                    let emit = &mut awaiting_answers(config, ends, self.timers, self.emit);
                    let output = &mut Output { config, key, moment, emit };
                    match purpose {
                        Purpose::Rest(_) => self.connections.rest(flow, seq, self.counts, output),
                        Purpose::Unheard(_) => self.connections.give_up_on_server(
                            flow,
                            seq,
                            sender,
                            self.counts,
                            output,
                        ),
                        _ => self.connections.give_up(flow, seq, sender, self.counts, output),
                    }
                };
                if let Some(Wait { purpose, delay }) = wait {
                    debug_assert!(delay >= config.longest_burst());
                    let cause = self.ranking.restamp(cause, time);
                    self.timers.set(delay, Timer { purpose, cause, ..*timer });
                }
                return;
            }
            Purpose::Silence(seq) => {
                let emit = &mut awaiting_answers(config, ends, self.timers, self.emit);
                let output = &mut Output { config, key, moment, emit };
                return self.connections.end_if_silent(flow, seq, self.counts, output);
            }
            Purpose::Handshake => {
                {
                    let emit = &mut awaiting_answers(config, ends, self.timers, self.emit);
                    let output = &mut Output { config, key, moment, emit };
                    self.connections.read_overtakers(flow, self.counts, output);
                }
                let cause = self.ranking.restamp(cause, time);
                return self.set_later_timers(flow, ends, (cause, SKEW));
            }
            Purpose::Copies => {
                let output = &mut Output { config, key, moment, emit: self.emit };
                return self.connections.await_no_copies(flow, self.counts, output);
            }
            Purpose::Linger if flow.deadline == time => return self.keep_connection(flow, time),
            Purpose::Linger | Purpose::Answer => return,
            Purpose::Attempt | Purpose::Probe => {}
        }
        let say = |client, data, _| {
            (self.emit)(&mut Event {
                moment,
                endpoints: key.endpoints(client),
                flow_serial,
                is_unasked: false,
                data,
            });
        };
        let mut life = Life::new(config, flow.state, ends.proto, say);
        life.timer(purpose, sender);
        let (state, effects) = (life.flow.state, life.effects);
        let (old, closed) = (*flow, time.saturating_add(config.limits.linger));
        flow.deadline = select_unpredictable(effects & effect::LIFE != 0, closed, flow.deadline);
        flow.state = state;
        if effects & effect::RELEASES != 0 {
            self.connections.bequeath(&old, flow, time);
            self.keep_connection(flow, time);
        }
    }

    /// Forgets all of a flow but its connection, if that may go on.
    #[cold]
    fn keep_connection(&mut self, flow: &mut Flow, now: Time) {
        if self.connections.outlasts(flow, self.config.readers()) {
            let old = *flow;
            (flow.state, flow.deadline) = (0, now.saturating_add(self.config.limits.tcp_idle));
            self.connections.bequeath(&old, flow, now);
        }
    }
}
