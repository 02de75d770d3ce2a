//! What follows a dot: the members of tables, texts, addresses and tuples.

use super::statements::{Body, Variable};
use super::values::scalar;
use crate::diagnostics::{Checked, Error, Span};
use crate::graph::{Access, Action, Entry, Node, Typed, Value};
use crate::operators::{Binary, Unary};
use crate::syntax::ast::{Expr, ExprKind, Name};
use crate::table::Kind;
use crate::types::Type;
use crate::wire::Repr;

const TEXT_MEMBERS: [&str; 13] = [
    "length",
    "lower",
    "starts_with",
    "ends_with",
    "contains",
    "without_suffix",
    "differences",
    "has_public_suffix",
    "labels",
    "first_label",
    "last_labels",
    "longest_label",
    "longest_consonant_run",
];

fn table_members(kind: Kind) -> &'static [(&'static str, Access)] {
    match kind {
        Kind::Set => &[
            ("add", Access::Add),
            ("remove", Access::Remove),
            ("clear", Access::Clear),
            ("count", Access::Count),
            ("contains", Access::Contains),
            ("first_seen", Access::FirstSeen),
            ("samples", Access::Samples),
        ],
        Kind::Counter => &[
            ("add", Access::Add),
            ("clear", Access::Clear),
            ("count", Access::Count),
            ("first_seen", Access::FirstSeen),
        ],
        Kind::Score => &[
            ("raise", Access::Add),
            ("lower", Access::Remove),
            ("clear", Access::Clear),
            ("level", Access::Count),
            ("first_seen", Access::FirstSeen),
        ],
        Kind::Value | Kind::Fired => &[("exists", Access::Exists), ("clear", Access::Clear)],
    }
}

fn exactly<'e, const N: usize>(name: &Name, arguments: &'e [Expr]) -> Checked<&'e [Expr; N]> {
    let count = ["no values", "one value", "two values"][N];
    let wrong = |_| Error::new(name.span, format!("`{}` takes {count}", name.text));
    arguments.try_into().map_err(wrong)
}

impl Body<'_> {
    /// The table that `expr` names an entry of, if it does.
    pub fn table_of(&self, expr: &Expr) -> Option<usize> {
        let declared = |name: &Name| {
            self.tables
                .iter()
                .position(|table| table.name == name.text && table.kind != Kind::Fired)
        };
        match &self.defined_entry(expr).unwrap_or(expr).kind {
            ExprKind::Entry(name, _) => declared(name),
            ExprKind::Name(name) => match self.variable(name) {
                Some(Variable::Entry(entry)) => Some(entry.table),
                Some(Variable::Value(..)) => None,
                None if self.fields.iter().any(|field| field.name == name.text) => None,
                None => declared(name),
            },
            _ => None,
        }
    }

    pub fn names_a_collection(&self, expr: &Expr) -> bool {
        self.table_of(expr).is_some_and(|table| self.tables[table].kind != Kind::Value)
    }

    /// `expr` is `table[key]`, a table without a key, or a variable that stands for either.
    pub fn entry(&mut self, expr: &Expr) -> Checked<Entry> {
        if self.defined_entry(expr).is_some() {
            return self.expand_value(expr, Self::entry);
        }
        let (name, parts) = match &expr.kind {
            ExprKind::Entry(name, parts) => (name, &parts[..]),
            ExprKind::Name(name) => match self.variable(name) {
                Some(Variable::Entry(entry)) => return Ok(entry.clone()),
                _ => (name, &[][..]),
            },
            _ => return Err(Error::new(expr.span, "expected a table")),
        };
        let table = self.table_of(expr).ok_or_else(|| {
            let declared = self.tables.iter().filter(|table| table.kind != Kind::Fired);
            Error::unknown(
                name.span,
                "table",
                &name.text,
                declared.map(|table| table.name.as_str()),
            )
        })?;
        let (types, declared) = (self.tables[table].key.clone(), self.tables[table].span);
        if types.len() != parts.len() {
            let types: Vec<String> = types.iter().map(Type::to_string).collect();
            let message = format!("`{}` takes the key [{}]", name.text, types.join(", "));
            return Err(Error::new(expr.span, message).also(declared, "declared here"));
        }
        let outer = std::mem::take(&mut self.trail);
        let mut key = Vec::new();
        for (part, ty) in parts.iter().zip(&types) {
            key.extend(self.expect(part, ty)?);
        }
        key.extend(self.key_suffix);
        let trail = self.trail.clone();
        self.trail.extend(outer);
        Ok(Entry { table, key, span: expr.span, trail })
    }

    pub fn access(
        &mut self,
        entry: Entry,
        how: Access,
        item: Vec<Value>,
        results: &[Repr],
        span: Span,
    ) -> Vec<Value> {
        self.effect(Action::Access { entry, how, item }, results, span)
    }

    /// Reads a table of values.
    pub fn stored_value(&mut self, expr: &Expr) -> Checked<Typed> {
        let entry = self.entry(expr)?;
        if self.names_a_collection(expr) {
            return Err(Error::new(expr.span, "a set, a counter or a score is not a value").help(
                "read it with `.count` or `.level`, or show a set as evidence with `.samples`",
            ));
        }
        let ty = self.tables[entry.table].item.clone();
        Ok(Typed { words: self.access(entry, Access::Get, Vec::new(), &ty.reprs(), expr.span), ty })
    }

    /// A member that is used as a statement.
    pub fn change_table(&mut self, call: &Expr) -> Checked<()> {
        if let ExprKind::Member(receiver, name, arguments) = &call.kind
            && let Some(how) = self.table_member(receiver, name)?.filter(|how| !how.is_read())
        {
            let entry = self.entry(receiver)?;
            let item = self.item(&entry, how, name, arguments)?;
            let results: &[Repr] = if how == Access::Add { &[Repr::Int] } else { &[] };
            self.access(entry, how, item, results, call.span);
            return Ok(());
        }
        self.value(call)?;
        Err(Error::new(call.span, "this value is not used"))
    }

    /// `None` where the member belongs to a value, which may be one that a table holds.
    fn table_member(&self, receiver: &Expr, name: &Name) -> Checked<Option<Access>> {
        let Some(table) = self.table_of(receiver) else { return Ok(None) };
        let members = table_members(self.tables[table].kind);
        match members.iter().find(|member| member.0 == name.text) {
            None if self.names_a_collection(receiver) => {
                Err(Error::unknown(name.span, "member", &name.text, members.iter().map(|m| m.0)))
            }
            found => Ok(found.map(|member| member.1)),
        }
    }

    fn item(
        &mut self,
        entry: &Entry,
        how: Access,
        name: &Name,
        arguments: &[Expr],
    ) -> Checked<Vec<Value>> {
        let (kind, ty) = (self.tables[entry.table].kind, self.tables[entry.table].item.clone());
        match (how, arguments) {
            (Access::Add | Access::Remove, []) if kind.holds_amounts() => Ok(vec![self.int(1)]),
            (Access::Add | Access::Remove | Access::Contains, [first, .., last]) => {
                let whole = self.tuple(arguments, first.span.to(last.span))?;
                let message = format!("expected `{ty}`, found `{}`", whole.ty);
                let wrong = Error::new(first.span.to(last.span), message);
                if whole.ty == ty { Ok(whole.words) } else { Err(wrong) }
            }
            (Access::Add | Access::Remove | Access::Contains, _) => {
                self.expect(&exactly::<1>(name, arguments)?[0], &ty)
            }
            _ => exactly::<0>(name, arguments).map(|_| Vec::new()),
        }
    }

    pub fn member(&mut self, receiver: &Expr, name: &Name, arguments: &[Expr]) -> Checked<Typed> {
        if let Some(how) = self.table_member(receiver, name)? {
            return self.read_table(receiver, how, name, arguments);
        }
        if name.text == "entry" {
            let [member] = exactly(name, arguments)?;
            return Ok(scalar(Type::Text, self.entry_in(receiver, member)?));
        }
        let Typed { ty, words } = self.value(receiver)?;
        let mut known: Vec<String> = Vec::new();
        match (&ty, name.text.as_str()) {
            (Type::Text, _) => return self.text_member(words[0], name, arguments),
            (Type::Addr, "is_v6") => {
                exactly::<0>(name, arguments)?;
                let host = self.host(words[0]);
                return Ok(self.unary(Unary::IsV6, host, Type::Bool));
            }
            (Type::Addr, "network") => {
                exactly::<0>(name, arguments)?;
                return Ok(scalar(Type::Text, self.network_of(words[0])));
            }
            (Type::Addr, "is_ours") => {
                exactly::<0>(name, arguments)?;
                return Ok(scalar(Type::Bool, self.is_ours(words[0])));
            }
            (Type::Addr, "prefix") => return self.prefix(words[0], exactly(name, arguments)?),
            (Type::Addr, "port_block") => {
                let [port] = exactly(name, arguments)?;
                let port = self.expect(port, &Type::Int)?[0];
                return Ok(scalar(Type::Int, self.port_block(words[0], port)));
            }
            (Type::Addr, "subscriber") => {
                let [port] = exactly(name, arguments)?;
                let port = self.expect(port, &Type::Int)?[0];
                return Ok(scalar(Type::Addr, self.subscriber(words[0], port)));
            }
            (Type::Addr, _) => known.extend(
                ["is_ours", "is_v6", "network", "port_block", "prefix", "subscriber"]
                    .map(String::from),
            ),
            (Type::Digest, "is_known") => {
                exactly::<0>(name, arguments)?;
                let unknown = self.int(0);
                let is_unknown = self.graph.binary(Binary::Equal, words[0], unknown);
                return Ok(scalar(Type::Bool, self.graph.not(is_unknown)));
            }
            (Type::Digest, _) => known.push("is_known".into()),
            (Type::Tuple(parts), _) => {
                let mut words = words.into_iter();
                for (index, ty) in parts.iter().enumerate() {
                    let words = words.by_ref().take(ty.reprs().len()).collect();
                    if name.text == index.to_string() && arguments.is_empty() {
                        return Ok(Typed { ty: ty.clone(), words });
                    }
                    known.push(index.to_string());
                }
            }
            _ => {}
        }
        if self.table_of(receiver).is_some() {
            known.extend(table_members(Kind::Value).iter().map(|member| member.0.into()));
        }
        let error =
            Error::unknown(name.span, "member", &name.text, known.iter().map(String::as_str));
        Err(error.also(receiver.span, format!("this is `{ty}`")))
    }

    fn read_table(
        &mut self,
        receiver: &Expr,
        how: Access,
        name: &Name,
        arguments: &[Expr],
    ) -> Checked<Typed> {
        let entry = self.entry(receiver)?;
        let ty = match how {
            Access::Count => Type::Int,
            Access::Contains | Access::Exists => Type::Bool,
            Access::FirstSeen => Type::Time,
            Access::Samples if self.tables[entry.table].item.holds(&Type::Flow) => {
                return Err(Error::new(name.span, "flows cannot be printed"));
            }
            Access::Samples if self.tables[entry.table].item.holds(&Type::Digest) => {
                return Err(Error::new(name.span, "digests cannot be printed"));
            }
            Access::Samples => Type::Samples,
            _ => {
                let message = format!("`{}` changes the table and gives no value", name.text);
                return Err(Error::new(name.span, message));
            }
        };
        let item = self.item(&entry, how, name, arguments)?;
        if let Some(count) = self.count_after_add(&entry).filter(|_| how == Access::Count) {
            return Ok(scalar(ty, count));
        }
        let words = self.access(entry, how, item, &ty.reprs(), receiver.span.to(name.span));
        Ok(Typed { ty, words })
    }

    /// The entry's count, if the table's last change was certainly an `add` to this entry.
    fn count_after_add(&self, entry: &Entry) -> Option<Value> {
        let last = self.effects.iter().rfind(|effect| {
            effect.access().is_some_and(|(other, how)| other.table == entry.table && !how.is_read())
        })?;
        let (changed, how) = last.access()?;
        let certain =
            how == Access::Add && changed.key == entry.key && self.guard.starts_with(&last.guard);
        certain.then(|| last.results[0])
    }

    fn text_member(&mut self, text: Value, name: &Name, arguments: &[Expr]) -> Checked<Typed> {
        let mut with = |operator, takes: Type, gives: Type| {
            let argument = self.expect(&exactly::<1>(name, arguments)?[0], &takes)?[0];
            let value = self.graph.add(Node::Binary(operator, text, argument), gives.reprs()[0]);
            Ok(scalar(gives, value))
        };
        let (operator, ty) = match name.text.as_str() {
            "starts_with" => return with(Binary::StartsWith, Type::Text, Type::Bool),
            "ends_with" => return with(Binary::EndsWith, Type::Text, Type::Bool),
            "contains" => return with(Binary::Contains, Type::Text, Type::Bool),
            "last_labels" => return with(Binary::LastLabels, Type::Int, Type::Text),
            "without_suffix" => return with(Binary::WithoutSuffix, Type::Text, Type::Text),
            "differences" => return with(Binary::Differences, Type::Text, Type::Int),
            "has_public_suffix" => (Unary::HasPublicSuffix, Type::Bool),
            "labels" => (Unary::Labels, Type::Int),
            "first_label" => (Unary::FirstLabel, Type::Text),
            "longest_consonant_run" => (Unary::LongestConsonantRun, Type::Int),
            "length" => (Unary::Length, Type::Int),
            "lower" => (Unary::Lower, Type::Text),
            "longest_label" => (Unary::LongestLabel, Type::Int),
            _ => return Err(Error::unknown(name.span, "member of text", &name.text, TEXT_MEMBERS)),
        };
        exactly::<0>(name, arguments)?;
        Ok(self.unary(operator, text, ty))
    }

    fn prefix(&mut self, addr: Value, [v4, v6]: &[Expr; 2]) -> Checked<Typed> {
        let addr = self.host(addr);
        let v4_bits = self.settings.constants.int(v4, 0..=32)? as u8;
        let v6_bits = self.settings.constants.int(v6, 0..=128)? as u8;
        let network = self.unary(Unary::Network { v4_bits, v6_bits }, addr, Type::Addr);
        let bits = self.unary(Unary::NetworkBits { v4_bits, v6_bits }, addr, Type::Int);
        Ok(Typed { ty: Type::Prefix, words: [network.words, bits.words].concat() })
    }

    fn unary(&mut self, operator: Unary, operand: Value, ty: Type) -> Typed {
        let value = self.graph.add(Node::Unary(operator, operand), ty.reprs()[0]);
        scalar(ty, value)
    }
}
