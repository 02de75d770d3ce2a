//! The IP protocols and address families on which a handler can do anything, so that other events
//! skip it.

use seine_model::proto;

use super::acts;
use crate::check::Handler;
use crate::graph::{Condition, Graph, Node, field};
use crate::operators::{Binary, Unary};
use crate::wire::{Repr, Texts, Word};

pub const PROTOCOLS: [u8; 4] = [proto::TCP, proto::UDP, proto::ICMP, proto::ICMPV6];

/// A bit for each of [`PROTOCOLS`], and for all others, over IPv4 and over IPv6.
#[derive(Clone, Copy, Debug)]
pub struct Classes(u16);

impl Classes {
    #[inline]
    pub fn of_event(proto: u8, is_v6: bool) -> Self {
        Self::one(PROTOCOLS.iter().position(|&known| known == proto), is_v6)
    }

    pub fn of_handler(handler: &Handler) -> Self {
        let protocols = (0..PROTOCOLS.len()).map(Some).chain([None]);
        let all = protocols.flat_map(|protocol| [(protocol, false), (protocol, true)]);
        let possible = all.filter(|&(protocol, is_v6)| {
            let known = evaluate(&handler.graph, protocol.map(|at| PROTOCOLS[at]), is_v6);
            handler.effects.iter().any(|effect| acts(effect) && may_hold(&effect.guard, &known))
        });
        Self(possible.fold(0, |bits, (protocol, is_v6)| bits | Self::one(protocol, is_v6).0))
    }

    #[inline]
    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    #[inline]
    fn one(protocol: Option<usize>, is_v6: bool) -> Self {
        Self(1 << (2 * protocol.unwrap_or(PROTOCOLS.len()) + usize::from(is_v6)))
    }
}

fn may_hold(guard: &[Condition], known: &[Option<Word>]) -> bool {
    let known = |condition: &Condition| known[usize::from(condition.value)];
    guard.iter().all(|condition| known(condition).is_none_or(|word| (word != 0) == condition.holds))
}

/// Each value that follows from the protocol and the client's family alone.
fn evaluate(graph: &Graph, protocol: Option<u8>, is_v6: bool) -> Vec<Option<Word>> {
    let (mut known, texts) = (Vec::<Option<Word>>::new(), &mut Texts::default());
    for value in graph.values() {
        let of = |operand| known[usize::from(operand)];
        let word = match *graph.node(value) {
            _ if graph.repr(value) != Repr::Int || graph.searches_list(value) => None,
            Node::Field if value == field::PROTO => protocol.map(Word::from),
            Node::Constant(word) => Some(word),
            Node::Unary(Unary::IsV6, field::CLIENT) => Some(is_v6.into()),
            Node::Unary(operator, a) => of(a).map(|a| operator.apply(a, texts)),
            Node::Binary(Binary::And, a, b) if of(a) == Some(0) || of(b) == Some(0) => Some(0),
            Node::Binary(Binary::Or, a, b) if of(a) == Some(1) || of(b) == Some(1) => Some(1),
            Node::Binary(operator, a, b) => {
                of(a).zip(of(b)).map(|(a, b)| operator.apply(a, b, texts))
            }
            Node::Select([condition, a, b]) => {
                of(condition).and_then(|c| of(if c != 0 { a } else { b }))
            }
            Node::Lookup(lookup, a) => of(a).map(|a| graph.lookups[lookup].find(a, texts)),
            Node::Field | Node::Text(_) | Node::Result(_) => None,
        };
        known.push(word);
    }
    known
}
