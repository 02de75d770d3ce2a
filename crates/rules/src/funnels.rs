//! Finds the handlers that send ordinary traffic to the central partition, which no pool can speed up.

use std::fmt;

use seine_model::EventKind;

use crate::graph::{Condition, Effect, Graph, Node, Value, field};
use crate::operators::{Binary, Unary};
use crate::slice::Sliced;
use crate::{Explanation, Program, Tier};

/// A large share of all flows has each of these.
const ORDINARY: [EventKind; 12] = [
    EventKind::Packet,
    EventKind::FlowStarted,
    EventKind::FlowEnded,
    EventKind::AttemptAnswered,
    EventKind::AttemptFailed,
    EventKind::ProbeAnswered,
    EventKind::ProbeUnanswered,
    EventKind::ContactMade,
    EventKind::ContactMissed,
    EventKind::DnsQuery,
    EventKind::DnsAnswered,
    EventKind::TlsHello,
];

/// A rule that sends the central partition all events of some kinds, or all but a few.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Funnel {
    pub rule: String,
    pub events: Vec<&'static str>,
    /// Its tables there.
    pub tables: Vec<Explanation>,
}

impl Program {
    pub fn funnels(&self) -> Vec<Funnel> {
        let explanations = self.explain();
        let of_rule = |(at, facts): (usize, &crate::check::Facts)| {
            let handlers = self.handlers.iter().filter(|it| it.context.rule == at);
            let events = Vec::from_iter(handlers.filter_map(funnelled).map(EventKind::name));
            let is_cause = |it: &&Explanation| it.rule == facts.name && it.instead.is_some();
            let tables = explanations.iter().filter(is_cause).cloned().collect();
            (!events.is_empty()).then(|| Funnel { rule: facts.name.clone(), events, tables })
        };
        self.rules.iter().enumerate().filter_map(of_rule).collect()
    }
}

fn funnelled(handler: &Sliced) -> Option<EventKind> {
    let is_wide_open = |(index, effect): (usize, &Effect)| {
        let tested_before = handler.testable(Some(Tier::Keyed), &effect.guard);
        let tested_first = handler.testable(Some(Tier::Shard), &effect.guard);
        let mut tests = tested_first.into_iter().chain(tested_before);
        !effect.is_read()
            && handler.runs_in(Some(Tier::Central), index)
            && !tests.any(|test| picks_few(&handler.source.graph, test))
    };
    let mut effects = handler.source.effects.iter().enumerate();
    handler.event.filter(|kind| ORDINARY.contains(kind) && effects.any(is_wide_open))
}

/// A test of a table is taken to, and so is one that asks for certain hosts, ports, names or sizes. One that only
/// leaves some out is not, nor one of the protocol or of the operator's networks.
fn picks_few(graph: &Graph, Condition { value, holds }: Condition) -> bool {
    let part = |value, holds| picks_few(graph, Condition { value, holds });
    let is_result = |value| matches!(graph.node(value), Node::Result(_));
    let is_broad = |value| match *graph.node(value) {
        Node::Lookup(..) => graph.repr(value) == crate::wire::Repr::Text,
        _ => value == field::PROTO,
    };
    match *graph.node(value) {
        Node::Unary(Unary::Not, inner) => part(inner, !holds),
        Node::Binary(join @ (Binary::And | Binary::Or), a, b) => {
            let (a, b) = (part(a, holds), part(b, holds));
            if (join == Binary::And) == holds { a || b } else { a && b }
        }
        _ if rests_on(graph, value, is_result) => true,
        Node::Field | Node::Unary(..) => false,
        Node::Binary(Binary::Less, ..) => true,
        _ => holds && !rests_on(graph, value, is_broad),
    }
}

fn rests_on(graph: &Graph, value: Value, is_it: impl Fn(Value) -> bool) -> bool {
    let mut verdicts = Vec::<bool>::new();
    for value in 0..=value {
        let mut operands = graph.node(value).operands();
        verdicts.push(is_it(value) || operands.any(|it| verdicts[usize::from(it)]));
    }
    verdicts[usize::from(value)]
}

impl fmt::Display for Funnel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rule, events, tables } = self;
        write!(
            f,
            "{rule} sends every flow to the central partition, or nearly, on {}. That is one thread \
             for the whole cluster, so more workers will not help.",
            events.join(" and ")
        )?;
        for Explanation { state, reason, instead, .. } in tables {
            write!(f, "\n  `{state}` is there because {reason}.")?;
            instead.iter().try_for_each(|instead| write!(f, "\n    Instead, {instead}."))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use crate::{Program, RuleSet};

    fn funnels(body: &str) -> Vec<String> {
        let text = format!(
            "use builtin\nrule watch {{ table owned[addr]: value<addr> within 1h\n{body} }}"
        );
        let mut rules = RuleSet::from_files(vec![("watch.seine".into(), text)]);
        let settings = [("network:homes", "10.0.0.0/8"), ("all.ignore_clients", "192.0.2.0/24")];
        rules.settings = settings.map(|(key, value)| (key.into(), value.into())).into();
        let program = Program::compile(&rules).unwrap_or_else(|error| panic!("{error}"));
        program.funnels().iter().map(ToString::to_string).collect()
    }

    const MARK: &str = "on alert suspect_login { owned[server] = client }";

    #[test]
    fn a_watch_on_victims_is_named_unless_a_test_keeps_ordinary_flows_away() {
        for (test, is_named) in [
            ("true", true),
            ("proto == TCP and server_port != 53", true),
            ("direction == \"outbound\"", true),
            ("server_port == 23 or proto == UDP", true),
            ("server_port == 23", false),
            ("server_port in [23, 2323] and proto == TCP", false),
            ("server_port == 23 or server_port == 25", false),
        ] {
            let watch = format!("if {test} {{ if owned[client].exists {{ alert client }} }}");
            let found = funnels(&format!("{MARK}\non flow_started {{ {watch} }}"));
            assert_eq!(found.len(), usize::from(is_named), "{test}: {found:?}");
            assert!(
                found.iter().all(|it| it.contains("on flow_started") && it.contains("`owned`"))
            );
        }
    }

    #[test]
    fn what_is_advised_instead_is_not_named() {
        let watch = "{ if owned[client].exists { alert client } }";
        let by_login = "table refusals[addr, addr]: counter within 5m
            on login_failed { refusals[client, server].add() }
            on login_succeeded { if refusals[client, server].count >= 10 { owned[server] = client } }";
        for body in [
            format!("{by_login}\non flow_started {watch}"),
            format!("{MARK}\non alert address_scan {watch}"),
        ] {
            assert_eq!(funnels(&body), [""; 0]);
        }
    }

    #[test]
    fn a_second_key_of_every_flow_is_named() {
        let found = funnels(
            "on flow_started { owned[client] = server  if owned[server].exists { alert client } }",
        );
        assert!(found[0].contains("a different key"), "{found:?}");
    }
}
