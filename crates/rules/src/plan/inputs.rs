//! Gives registers to the inputs of an update's parts. Equal ones share a register, so that keys
//! which several rules make of them are seen to be equal.

use foldhash::HashMap;

use crate::Tier;
use crate::code::{Slot, register};
use crate::graph::{Graph, Node, Value, field};
use crate::slice::Sliced;

pub struct Inputs {
    /// The values of all handlers that follow from the event alone.
    meanings: Graph,
    by_meaning: HashMap<Value, Value>,
    /// How many registers it has given.
    pub count: usize,
}

impl Inputs {
    pub fn new() -> Self {
        Self { meanings: Graph::new(&[]), by_meaning: HashMap::default(), count: 0 }
    }

    /// Those of the next part, in its order.
    pub fn add(&mut self, handler: &Sliced, tier: Option<Tier>) -> Vec<Slot> {
        let (graph, mut known) = (&handler.source.graph, HashMap::default());
        let slot = |&Slot { register, repr }: &Slot| {
            let meaning =
                self.meaning(graph, register, &mut known).filter(|_| !self.meanings.overflowed);
            let new = register::INPUTS.start + self.count as Value;
            let register = meaning.map_or(new, |it| *self.by_meaning.entry(it).or_insert(new));
            self.count += usize::from(register == new);
            Slot { register, repr }
        };
        handler.carried(tier).inputs.iter().map(slot).collect()
    }

    fn meaning(
        &mut self,
        graph: &Graph,
        value: Value,
        known: &mut HashMap<Value, Option<Value>>,
    ) -> Option<Value> {
        if let Some(&meaning) = known.get(&value) {
            return meaning;
        }
        let mut of = |operand| self.meaning(graph, operand, known);
        let node = match *graph.node(value) {
            _ if value < field::COUNT => return Some(value),
            Node::Field | Node::Lookup(..) | Node::Result(_) => None,
            Node::Unary(operator, a) => of(a).map(|a| Node::Unary(operator, a)),
            Node::Binary(operator, a, b) => {
                of(a).zip(of(b)).map(|(a, b)| Node::Binary(operator, a, b))
            }
            Node::Select([a, b, c]) => {
                of(a).zip(of(b)).zip(of(c)).map(|((a, b), c)| Node::Select([a, b, c]))
            }
            ref constant => Some(constant.clone()),
        };
        let meaning = node.map(|node| self.meanings.add(node, graph.repr(value)));
        known.insert(value, meaning);
        meaning
    }
}
