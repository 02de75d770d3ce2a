//! What can be changed about a rule without editing it, by `set` in a file or by `--set`.

use std::sync::Arc;

use ipnet::IpNet;
use seine_model::SECOND;

use super::change::{Change, Given};
use super::constants::{Constants, in_range};
use crate::constant::Constant;
use crate::diagnostics::{Checked, Error, Span};
use crate::graph::{Value, field};
use crate::lookup::{Lookup, Search};
use crate::syntax::ast::{self, Expr, ExprKind, Name};
use crate::types::Type;

const ENABLED: &str = "enabled";
const THRESHOLD: &str = "threshold";
const WINDOW: &str = "window";
pub const IGNORE_DOMAINS: &str = "ignore_domains";
const DEFAULT_WINDOW_NS: u64 = 60 * SECOND;

type MakeLookup = fn(&[Constant]) -> Lookup;
const IGNORE_LISTS: [(&str, Type, MakeLookup, Search); 4] = [
    ("ignore_clients", Type::Prefix, Lookup::any_of, Search::HasPrefix),
    ("ignore_servers", Type::Prefix, Lookup::any_of, Search::HasPrefix),
    ("ignore_users", Type::Text, Lookup::any_of, Search::HasText),
    (IGNORE_DOMAINS, Type::Text, Lookup::domains, Search::HasDomain),
];

pub struct Settings {
    pub enabled: bool,
    /// The file's constants, the rule's own, and its params as they are set.
    pub constants: Constants,
    params: Vec<Param>,
    retired: Vec<(Name, String)>,
    /// In the order of [`IGNORE_LISTS`].
    ignored: [Vec<Addition>; 4],
}

/// What one change adds to an ignore list. It can be long, so all rules that get it share it.
#[derive(Clone)]
pub struct Addition {
    lookup: Option<Arc<Lookup>>,
    named: Vec<Arc<str>>,
    text: Arc<str>,
}

/// A setting's name, and the parts of its value, which commas join.
pub type InForce = (String, Vec<Arc<str>>);

struct Param {
    name: String,
    value: Constant,
    default: Constant,
    is_set: bool,
    by_prefix: Vec<(IpNet, i64)>,
    /// The address that `by_prefix` is searched for.
    address: Value,
}

pub struct IgnoreLists {
    pub clients: IgnoreList,
    pub servers: IgnoreList,
    pub users: IgnoreList,
    pub domains: IgnoreList,
}

#[derive(Clone)]
pub struct IgnoreList {
    pub constants: Option<Arc<Lookup>>,
    pub named: Vec<Arc<str>>,
    pub search: Search,
}

impl Settings {
    pub fn declared(rule: &ast::Rule, outer: &Constants) -> Checked<Self> {
        let constants = outer.clone().with(&rule.items.constants)?;
        let retired = rule.items.retired.clone();
        let mut settings =
            Self { enabled: true, constants, retired, params: vec![], ignored: <_>::default() };
        for ast::Param { name, value, by_server } in &rule.items.params {
            if name.text == ENABLED || IGNORE_LISTS.iter().any(|list| list.0 == name.text) {
                return Err(Error::new(name.span, format!("every rule has `{}`", name.text)).help(
                    format!("write `set {}.{} = ...` after the rule", rule.name.text, name.text),
                ));
            }
            let value = validated(&name.text, settings.constants.evaluate(value)?, value.span)?;
            settings.declare(
                name,
                value,
                if *by_server { field::SERVER } else { field::CLIENT },
            )?;
        }
        if !settings.params.iter().any(|param| param.name == WINDOW) {
            let name = Name { text: WINDOW.into(), span: rule.name.span };
            settings.constants.check_unused(&name).map_err(|error| {
                error.help("every rule has a `window`: declare it as `param window = 60s`")
            })?;
            settings.declare(&name, Constant::Duration(DEFAULT_WINDOW_NS as i64), field::CLIENT)?;
        }
        Ok(settings)
    }

    fn declare(&mut self, name: &Name, value: Constant, address: Value) -> Checked<()> {
        self.constants.declare(name, value.clone())?;
        self.params.push(Param {
            name: name.text.clone(),
            default: value.clone(),
            value,
            is_set: false,
            by_prefix: Vec::new(),
            address,
        });
        Ok(())
    }

    /// Once all changes are made, gives each param that none has set its default anew, since that
    /// may name a param that one has.
    pub fn follow_params(&mut self, rule: &ast::Rule) -> Checked<()> {
        for (at, ast::Param { name, value, .. }) in rule.items.params.iter().enumerate() {
            let (earlier, [param, ..]) = self.params.split_at_mut(at) else { continue };
            if param.is_set {
                continue;
            }
            param.value = validated(&name.text, self.constants.evaluate(value)?, value.span)?;
            self.constants.replace(&name.text, param.value.clone());
            let Some((source, sign)) = varying_source(value, earlier) else { continue };
            let is_same_address = param.by_prefix.is_empty() || param.address == source.address;
            if !matches!(param.value, Constant::Int(_)) || !is_same_address {
                let message = format!("`{}` cannot follow `{}` by prefix", name.text, source.name);
                return Err(Error::new(value.span, message).help("set it to a value of its own"));
            }
            for &(prefix, int) in source.by_prefix.iter().rev() {
                let int = int.saturating_mul(sign);
                validated(&name.text, Constant::Int(int), value.span)?;
                if param.by_prefix.iter().all(|own| own.0 != prefix) {
                    param.by_prefix.insert(0, (prefix, int));
                }
            }
            param.address = source.address;
        }
        let varying = self.params.iter().filter(|param| !param.by_prefix.is_empty());
        self.constants.varying = varying.map(|param| param.name.clone()).collect();
        Ok(())
    }

    /// The params that differ from what the rule's text gives them.
    pub fn changed(&self) -> Vec<String> {
        let changed =
            self.params.iter().filter(|it| it.value != it.default || !it.by_prefix.is_empty());
        changed.map(|param| param.name.clone()).collect()
    }

    pub fn window_ns(&self) -> u64 {
        match self.constants.get(WINDOW) {
            Some(Constant::Duration(ns)) => *ns as u64,
            _ => DEFAULT_WINDOW_NS,
        }
    }

    /// For each param with values for named prefixes: its name, the search, and what to search.
    pub fn by_prefix(&self) -> Vec<(&str, Arc<Lookup>, Value)> {
        let varying = self.params.iter().filter(|param| !param.by_prefix.is_empty());
        let lookups = varying.filter_map(|Param { name, value, by_prefix, address, .. }| {
            let Constant::Int(otherwise) = value else { return None };
            Some((name.as_str(), Arc::new(Lookup::by_prefix(by_prefix, *otherwise)), *address))
        });
        lookups.collect()
    }

    pub fn ignore_lists(&self) -> IgnoreLists {
        let [clients, servers, users, domains] = std::array::from_fn(|at| {
            let additions = self.ignored[at].iter();
            let mut lookups = Vec::from_iter(additions.clone().filter_map(|it| it.lookup.clone()));
            let constants =
                if lookups.len() > 1 { Some(Lookup::Any(lookups).into()) } else { lookups.pop() };
            let named = additions.flat_map(|it| it.named.clone()).collect();
            IgnoreList { constants, named, search: IGNORE_LISTS[at].3 }
        });
        IgnoreLists { clients, servers, users, domains }
    }

    pub fn in_force(&self) -> Vec<InForce> {
        let mut settings = Vec::new();
        let mut add = |name, value: &dyn ToString| {
            settings.push((name, vec![value.to_string().into()]));
        };
        for Param { name, value, by_prefix, .. } in &self.params {
            add(name.clone(), value);
            by_prefix.iter().for_each(|(prefix, int)| add(format!("{name}@{prefix}"), int));
        }
        for ((name, ..), list) in IGNORE_LISTS.iter().zip(&self.ignored) {
            settings.push(((*name).to_owned(), list.iter().map(|it| it.text.clone()).collect()));
        }
        settings
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        let params = self.params.iter().map(|param| param.name.as_str());
        params.chain(IGNORE_LISTS.map(|list| list.0)).chain([ENABLED])
    }

    /// What to do instead, if the rule once had this setting.
    pub fn successor_of(&self, name: &str) -> Option<&str> {
        self.retired.iter().find(|retired| retired.0.text == name).map(|retired| &*retired.1)
    }

    /// The setting must be one of [`Self::names`].
    pub fn change(&mut self, change: &Change) -> Checked<()> {
        let Change { name, prefixes, value, .. } = change;
        let param = self.params.iter_mut().find(|param| param.name == name.text);
        match (param, prefixes) {
            (Some(Param { value: Constant::Int(_), by_prefix, .. }), Some(prefixes)) => {
                let number = validated(&name.text, value.one(&Type::Int)?, value.span)?;
                for prefix in prefixes.list(Some(Type::Prefix))? {
                    let (Constant::Prefix(prefix), Constant::Int(number)) = (prefix, &number)
                    else {
                        return Err(Error::new(
                            prefixes.span,
                            "this takes prefixes, and no named list",
                        ));
                    };
                    by_prefix.push((prefix, *number));
                }
            }
            (_, Some(prefixes)) => {
                return Err(Error::new(prefixes.span, "only a number can be set for a prefix"));
            }
            (Some(param), None) => {
                let new = match param.value.ty() {
                    Some(ty) => value.one(&ty)?,
                    None => match &list_like(&param.value, value)?[..] {
                        [named @ Constant::Named(_)] => named.clone(),
                        members => Constant::List(members.into()),
                    },
                };
                (param.value, param.is_set) = (validated(&name.text, new, value.span)?, true);
                self.constants.replace(&name.text, param.value.clone());
            }
            (None, None) => match IGNORE_LISTS.iter().position(|list| list.0 == name.text) {
                Some(at) => {
                    if change.addition.get().is_none() {
                        let (_, ty, lookup, _) = &IGNORE_LISTS[at];
                        let members = value.list(Some(ty.clone()))?;
                        let (named, constants) = Constant::part_named(members.clone());
                        let lookup = (!constants.is_empty()).then(|| Arc::new(lookup(&constants)));
                        let text = Constant::List(members.into()).to_string().into();
                        _ = change.addition.set(Addition { lookup, named, text });
                    }
                    let addition = change.addition.get().filter(|it| !it.text.is_empty());
                    self.ignored[at].extend(addition.cloned());
                }
                None => self.enabled = value.one(&Type::Bool)? == Constant::Bool(true),
            },
        }
        Ok(())
    }
}

/// A long list has lost its members' type when it was taken out of the rules.
fn list_like(old: &Constant, new: &Given) -> Checked<Vec<Constant>> {
    match old {
        Constant::Named(name) if crate::long_lists::is_from_rules(name) => new.list_like_named(),
        _ => new.list(old.member_type()),
    }
}

/// The param with values for named prefixes that a default names, and the sign that it gives it.
fn varying_source<'a>(default: &Expr, params: &'a [Param]) -> Option<(&'a Param, i64)> {
    match &default.kind {
        ExprKind::Name(name) => {
            let named = params.iter().find(|it| it.name == name.text && !it.by_prefix.is_empty());
            named.map(|param| (param, 1))
        }
        ExprKind::Negative(operand) => {
            varying_source(operand, params).map(|(it, sign)| (it, -sign))
        }
        ExprKind::List(parts) => parts.iter().find_map(|part| varying_source(part, params)),
        _ => None,
    }
}

/// Holds `threshold` and `window` to what alerts need.
fn validated(name: &str, value: Constant, span: Span) -> Checked<Constant> {
    match (name, value.to(&Type::Duration)) {
        (THRESHOLD, _) => in_range(&value, 1..=u32::MAX.into(), span).map(Constant::Int),
        (WINDOW, Some(window @ Constant::Duration(ns @ 1..))) if ns % SECOND as i64 == 0 => {
            Ok(window)
        }
        (WINDOW, _) => Err(Error::new(span, "a window is a whole number of seconds above zero")
            .help("write `60`, `60s` or `5m`")),
        _ => Ok(value),
    }
}
