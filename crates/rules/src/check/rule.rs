//! A checked rule: its facts, tables and handlers.

use seine_model::{EventKind, Pattern};

use super::constants::{Constants, in_range};
use super::settings::{InForce, Settings};
use super::statements::{Body, MAX_WORDS};
use super::{Addressing, events};
use crate::diagnostics::{Checked, Error, Span};
use crate::graph::{Effect, Graph, MAX_VALUES, Node, Value};
use crate::syntax::ast::{self, Name};
use crate::table::{Forget, Kind, stable_hash};
use crate::types::{Escaped, Type};

/// A rule without an `id` gets one from this range, by its name.
const DERIVED_IDS: std::ops::Range<u32> = 2_000_000..1_000_000_000;

pub struct Rule {
    pub facts: Facts,
    pub span: Span,
    pub id_span: Option<Span>,
    pub enabled: bool,
    /// Whether every key ends with the event's zone.
    pub zoned: bool,
    /// As in [`crate::RuleSet`].
    pub skimps_evidence: bool,
    pub settings: Vec<InForce>,
    pub changed: Vec<String>,
    /// Those declared, then one of kind `Fired` for each `alert`.
    pub tables: Vec<Table>,
    pub handlers: Vec<Handler>,
}

/// What each of a rule's alerts says about the rule.
#[derive(Clone, Debug)]
pub struct Facts {
    pub name: String,
    pub title: String,
    pub id: u32,
    pub revision: u32,
    pub category: String,
    pub severity: u8,
    pub technique: String,
    pub window_ns: u64,
}

pub struct Table {
    pub name: String,
    pub span: Span,
    pub kind: Kind,
    pub key: Vec<Type>,
    /// A set's members, a value, or a counter's amounts.
    pub item: Type,
    pub window_ns: u64,
    /// How many of a key's newest values it holds, where the rule says so.
    pub keep: Option<u64>,
    pub forget: Option<Forget>,
}

pub struct Handler {
    pub trigger: Trigger,
    /// Of the trigger.
    pub span: Span,
    pub graph: Graph,
    pub effects: Vec<Effect>,
    pub list_use: super::lists::ListUse,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Trigger {
    Event(EventKind),
    Pattern(Pattern),
    /// An alert of the rule with this index.
    Alert(usize),
}

impl Rule {
    pub(super) fn check(
        rule: &ast::Rule,
        settings: &Settings,
        definitions: &[ast::Definition],
        rules: &[&Name],
        addressing: Addressing,
    ) -> Checked<Self> {
        let constants = &settings.constants;
        let mut tables: Vec<Table> = Vec::new();
        for table in &rule.items.tables {
            let Name { text, span } = &table.name;
            constants.check_unused(&table.name)?;
            if let Some(first) = tables.iter().find(|first| first.name == *text) {
                return Err(Error::twice("the table", text, first.span, *span));
            }
            tables.push(Table::check(table, constants)?);
        }
        let mut handlers: Vec<Handler> = Vec::new();
        for handler in &rule.items.handlers {
            let first_shared = tables.len();
            for (trigger, span) in &handler.triggers {
                let trigger = Trigger::check(trigger, constants, rules)?;
                let nearer = rule.items.handlers.iter().filter(|it| it.depth < handler.depth);
                let mut nearer = nearer.flat_map(|it| &it.triggers);
                if nearer
                    .any(|it| Trigger::check(&it.0, constants, rules).is_ok_and(|it| it == trigger))
                {
                    continue;
                }
                if let Some(first) = handlers.iter().find(|first| first.trigger == trigger) {
                    return Err(Error::new(*span, "this rule already handles that event")
                        .also(first.span, "here")
                        .help("join the two handlers"));
                }
                handlers.push(Body::check(
                    trigger,
                    *span,
                    &handler.body,
                    settings,
                    definitions,
                    (&mut tables, first_shared),
                    addressing,
                )?);
            }
        }
        Ok(Self {
            facts: Facts::check(rule, settings)?,
            span: rule.span,
            id_span: rule
                .items
                .facts
                .iter()
                .find(|fact| fact.0.text == "id")
                .map(|fact| fact.1.span),
            enabled: settings.enabled,
            zoned: addressing.zoned,
            skimps_evidence: false,
            settings: settings.in_force(),
            changed: settings.changed(),
            tables,
            handlers,
        })
    }
}

impl Facts {
    fn check(rule: &ast::Rule, settings: &Settings) -> Checked<Self> {
        let (name, constants) = (&rule.name.text, &settings.constants);
        let spread = stable_hash(0, name.as_bytes()) % DERIVED_IDS.len() as u64;
        let mut facts = Self {
            name: name.clone(),
            title: name.clone(),
            id: DERIVED_IDS.start + spread as u32,
            revision: 1,
            category: "Misc activity".into(),
            severity: 2,
            technique: String::new(),
            window_ns: settings.window_ns(),
        };
        for (index, (fact, value)) in rule.items.facts.iter().enumerate() {
            if let Some((first, _)) =
                rule.items.facts[..index].iter().find(|f| f.0.text == fact.text)
            {
                return Err(Error::twice("the rule's", &fact.text, first.span, fact.span));
            }
            match fact.text.as_str() {
                "title" => facts.title = constants.text(value)?,
                "id" => facts.id = constants.int(value, 1..=u32::MAX.into())? as u32,
                "revision" => facts.revision = constants.int(value, 1..=u32::MAX.into())? as u32,
                "category" => facts.category = constants.text(value)?,
                "severity" => facts.severity = constants.int(value, 1..=4)? as u8,
                _ => facts.technique = Escaped(constants.text(value)?.as_bytes()).to_string(),
            }
        }
        Ok(facts)
    }
}

impl Table {
    fn check(table: &ast::Table, constants: &Constants) -> Checked<Self> {
        let ast::Table { name, kind: Name { text: kind, span }, .. } = table;
        let (kind, item) = match (kind.as_str(), table.item.as_ref().map(resolve).transpose()?) {
            ("set", Some(item)) => (Kind::Set, item),
            ("value", Some(item)) => (Kind::Value, item),
            ("counter", None) => (Kind::Counter, Type::Int),
            ("score", None) => (Kind::Score, Type::Int),
            ("counter" | "score", _) => {
                return Err(Error::new(*span, format!("a {kind} takes no type")));
            }
            ("set" | "value", _) => {
                return Err(Error::new(*span, format!("a {kind} needs a type"))
                    .help(format!("such as `{kind}<addr>`")));
            }
            _ => {
                return Err(Error::unknown(
                    *span,
                    "kind of table",
                    kind,
                    ["set", "counter", "score", "value"],
                ));
            }
        };
        let key = table.key.iter().map(resolve).collect::<Checked<Vec<_>>>()?;
        if Type::Tuple(key.clone()).reprs().len().max(item.reprs().len()) > MAX_WORDS {
            return Err(Error::new(name.span, "this table's key or type has too many parts"));
        }
        let window_ns = constants.duration(&table.window)?;
        let keep = match &table.keep {
            Some(keep) if matches!(kind, Kind::Value | Kind::Score) => {
                return Err(Error::new(keep.span, "only a set or a counter takes `keep`"));
            }
            Some(keep) => Some(constants.int(keep, 1..=i64::MAX)? as u64),
            None => None,
        };
        let forget = match &table.forget {
            Some((amount, _)) if !kind.holds_amounts() => {
                return Err(Error::new(amount.span, "only a counter or a score takes `forget`"));
            }
            Some((amount, after)) => Some(Forget {
                amount: constants.int(amount, 1..=u32::MAX.into())? as u64,
                after_ns: constants.duration(after)?,
            }),
            None => None,
        };
        let (name, span) = (name.text.clone(), name.span);
        Ok(Self { name, span, kind, key, item, window_ns, keep, forget })
    }
}

fn resolve(ty: &ast::Type) -> Checked<Type> {
    match ty {
        ast::Type::Tuple(parts) => {
            parts.iter().map(resolve).collect::<Checked<_>>().map(Type::Tuple)
        }
        ast::Type::Named(Name { text, span }) => {
            let named = Type::NAMED.into_iter().find(|named| named.0 == text);
            let unknown = || Error::unknown(*span, "type", text, Type::NAMED.map(|named| named.0));
            named.map(|named| named.1).ok_or_else(unknown)
        }
    }
}

impl Trigger {
    fn check(trigger: &ast::Trigger, constants: &Constants, rules: &[&Name]) -> Checked<Self> {
        match trigger {
            ast::Trigger::Event(Name { text, span }) => {
                let known = EventKind::ALL.iter().map(|kind| kind.name()).chain(["alert"]);
                let kind = events::named().find(|kind| kind.name() == text);
                let kind = kind.ok_or_else(|| Error::unknown(*span, "event", text, known))?;
                Ok(Self::Event(kind))
            }
            ast::Trigger::Alert(Name { text, span }) => {
                let known = rules.iter().map(|rule| rule.text.as_str());
                let rule = known.clone().position(|known| known == text);
                rule.map(Self::Alert).ok_or_else(|| Error::unknown(*span, "rule", text, known))
            }
            ast::Trigger::Pattern { proto, regex, direction, ports } => {
                let port = |port| in_range(port, 1..=65_535, ports.span).map(|port| port as u16);
                let listed = constants.evaluate(ports)?;
                let server_ports = listed.members().iter().map(port).collect::<Checked<_>>()?;
                let regex = check_regex(constants.pattern(regex)?, regex.span)?;
                Ok(Self::Pattern(Pattern {
                    proto: *proto,
                    regex,
                    server_ports,
                    direction: *direction,
                }))
            }
        }
    }
}

fn check_regex(regex: String, span: Span) -> Checked<String> {
    let mut parser = regex_syntax::ParserBuilder::new().unicode(false).utf8(false).build();
    let fault = match parser.parse(&regex) {
        Ok(parsed) if parsed.properties().minimum_len() != Some(0) => return Ok(regex),
        Ok(_) => "it matches the empty text".to_owned(),
        Err(regex_syntax::Error::Parse(error)) => error.kind().to_string(),
        Err(regex_syntax::Error::Translate(error)) => error.kind().to_string(),
        Err(error) => error.to_string(),
    };
    Err(Error::new(span, "this pattern cannot be used").label(fault))
}

impl Handler {
    /// The effect that gives `value`, if one does.
    pub fn source_of(&self, value: Value) -> Option<&Effect> {
        match self.graph.node(value) {
            Node::Result(effect) => Some(&self.effects[*effect]),
            _ => None,
        }
    }

    pub fn check_size(&self) -> Checked<()> {
        if !self.graph.overflowed {
            return Ok(());
        }
        Err(Error::new(self.span, format!("this handler takes more than {MAX_VALUES} steps"))
            .help("split the rule, or test a list with `in`"))
    }
}
