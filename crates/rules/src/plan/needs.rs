//! An update has room for all that its handler can ever need in the store. In one case of event most of
//! that may go unread. A shard then sends zeros in its place, and does not compute it.

use std::collections::BTreeSet;

use super::fold::Folding;
use super::{Draft, Writer};
use crate::code::{Op, Piece, Plan};
use crate::graph::{Value, field};
use crate::{Program, Tier};

/// The fields and inputs on which the store's work depends, once a shard has folded the handler so.
pub(super) fn of_store(
    program: &Program,
    handler: u32,
    on_shard: &Folding,
) -> (BTreeSet<Value>, usize) {
    let carried = on_shard.handler.keyed.registers().filter(|&it| it > field::TIME);
    let (known, unknown): (Vec<_>, Vec<_>) =
        carried.partition(|&it| on_shard.constant(it).is_some());
    if unknown.is_empty() || known.is_empty() {
        return (unknown.into_iter().collect(), 0);
    }
    let mut facts = on_shard.facts.of_endpoints();
    facts.given.extend(known.iter().filter_map(|&it| Some((it, on_shard.constant(it)?))));
    let (folding, mut draft) =
        (Folding::new(on_shard.handler, Some(Tier::Keyed), &facts), Draft::default());
    let (written, steps) = Writer::new(&folding, handler, &mut draft).write(program);
    (written.loaded, steps)
}

impl Draft {
    /// A part gives the event's fields to those after it too. So it leaves one out only if the plan `is_whole`, as
    /// that of all of an event's handlers on a shard, and none of those parts needs it.
    pub fn finish(mut self, is_whole: bool) -> Plan {
        let mut needed = 0;
        for op in self.plan.code.iter_mut().rev().filter(|_| is_whole) {
            let Op::Send { part, .. } = op else { continue };
            needed |= part.needed;
            for piece in part.fields.iter_mut().map(|it| &mut it.1) {
                if let Piece::Text(it) | Piece::Int(it) = *piece
                    && (field::TIME + 1..field::COUNT).contains(&it)
                    && needed >> it & 1 == 0
                {
                    *piece = Piece::Constant { bytes: 0, len: 1 };
                }
            }
        }
        self.plan
    }
}

#[test]
fn a_short_name_stays_on_its_shard() {
    use seine_model::{Addr, Endpoints, Event, EventData, EventKind, Value};

    let program = Program::shared(&crate::RuleSet::builtin()).unwrap();
    let (client, server) = (Addr::v4(1), Addr::v4(2));
    let endpoints =
        Endpoints { client, server, client_port: 40_000, server_port: 53, proto: 17, zone: 0 };
    let is_sent = |name: &str| {
        let fields = [("name", name), ("registered_domain", "example.org")]
            .map(|it| (it.0, Value::Text(it.1.as_bytes())));
        let data = EventData::with_fields(EventKind::DnsQuery, &fields);
        let event =
            Event { moment: <_>::default(), endpoints, flow_serial: 0, is_unasked: false, data };
        let mut updates = Vec::new();
        crate::Local::new(program.clone(), 1).event(&event, &mut updates);
        let [(.., update)] = &updates[..] else { panic!("{updates:?}") };
        memchr::memmem::find(update, name.as_bytes()).is_some()
    };
    assert!(!is_sent("www.example.org") && is_sent(&format!("{}.example.org", "x".repeat(60))));
}
