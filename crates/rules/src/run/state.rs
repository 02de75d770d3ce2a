//! What a runtime remembers, and how that outlives a change of program or of process.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use seine_model::{Order, SECOND, Time, put_varint};

use crate::table::{Kind, Spec, Table};
use crate::wire::Decoder;
use crate::{Program, StateError};

const FORMAT_VERSION: u8 = 1;
const SWEEP_EVERY_NS: u64 = SECOND;

/// The keys of the alerts that were raised. One stays for its window, and for an hour at least,
/// so that widening a rule's window cannot raise it again.
pub const RAISED: Spec = Spec { identity: 0, kind: Kind::Fired, window_ns: 3600 * SECOND, keep: 1 };

/// How many events each rule has ignored, by the rule's name.
pub type Ignored = BTreeMap<String, u64>;

pub struct State {
    pub program: Arc<Program>,
    pub tables: Tables,
    /// What a shard's next update gets, if it is of the same moment as the last.
    pub next_order: Order,
    swept_at: Time,
}

#[derive(Default)]
pub struct Tables {
    /// By index in the program, as far as any is in use.
    of_rules: Vec<Option<Box<Table>>>,
    pub raised: Option<Box<Table>>,
    pub ignored: Ignored,
}

impl Tables {
    #[inline]
    pub fn existing(&mut self, index: usize) -> Option<&mut Table> {
        self.of_rules.get_mut(index)?.as_deref_mut()
    }

    pub fn created(&mut self, index: usize) -> &mut Table {
        if self.of_rules.len() <= index {
            self.of_rules.resize_with(index + 1, || None);
        }
        self.of_rules[index].get_or_insert_default()
    }

    pub fn memory_bytes(&self) -> usize {
        let tables = self.of_rules.iter().chain([&self.raised]).flatten();
        self.of_rules.capacity() * size_of::<usize>()
            + tables.map(|table| table.memory_bytes()).sum::<usize>()
    }

    /// Gives each of the program's tables the state with its identity.
    fn adopt(&mut self, program: &Program, mut by_identity: HashMap<u64, Table>) {
        for (index, spec) in program.tables.iter().enumerate() {
            if let Some(table) = by_identity.remove(&spec.identity) {
                *self.created(index) = table;
            }
        }
    }
}

impl State {
    pub fn new(program: Arc<Program>) -> Self {
        Self { program, tables: Tables::default(), next_order: Order::default(), swept_at: 0 }
    }

    pub fn set_program(&mut self, program: Arc<Program>) {
        let old = std::mem::take(&mut self.tables.of_rules).into_iter().zip(&self.program.tables);
        let old = old.filter_map(|(table, spec)| Some((spec.identity, *table?))).collect();
        self.tables.adopt(&program, old);
        self.program = program;
    }

    #[inline]
    pub fn expire(&mut self, now: Time) {
        if now.saturating_sub(self.swept_at) >= SWEEP_EVERY_NS {
            self.sweep(now);
        }
    }

    fn sweep(&mut self, now: Time) {
        let elapsed_ns = now - std::mem::replace(&mut self.swept_at, now);
        let Tables { of_rules, raised, .. } = &mut self.tables;
        for (table, spec) in
            of_rules.iter_mut().zip(&self.program.tables).chain([(raised, &RAISED)])
        {
            table.take_if(|table| !table.sweep(spec, now, elapsed_ns));
        }
        if of_rules.iter().all(Option::is_none) {
            *of_rules = Vec::new();
        }
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        out.push(FORMAT_VERSION);
        let head = (&self.next_order, &self.tables.ignored);
        postcard::to_io(&head, &mut *out).expect("numbers and strings always serialise");
        let tables = self.tables.of_rules.iter().zip(&self.program.tables);
        let tables = tables.chain([(&self.tables.raised, &RAISED)]);
        let tables = tables.filter_map(|(table, spec)| Some((table.as_ref()?, spec.identity)));
        put_varint(out, tables.clone().count() as u64);
        for (table, identity) in tables {
            out.extend(identity.to_le_bytes());
            table.save(out);
        }
    }

    pub fn load(program: Arc<Program>, bytes: &[u8]) -> Result<Self, StateError> {
        let rest = match bytes.split_first().ok_or(StateError::Malformed)? {
            (&FORMAT_VERSION, rest) => rest,
            (&version, _) => return Err(StateError::Version(version)),
        };
        let ((next_order, ignored), rest) =
            postcard::take_from_bytes(rest).map_err(|_| StateError::Malformed)?;
        let (mut saved, mut by_identity) = (Decoder(rest), HashMap::new());
        for _ in 0..saved.varint()? {
            by_identity.insert(u64::from_le_bytes(saved.array()?), Table::load(&mut saved)?);
        }
        if !saved.0.is_empty() {
            return Err(StateError::Malformed);
        }
        let raised = by_identity.remove(&RAISED.identity).map(Box::new);
        let mut tables = Tables { of_rules: Vec::new(), raised, ignored };
        tables.adopt(&program, by_identity);
        Ok(Self { tables, next_order, ..Self::new(program) })
    }
}
