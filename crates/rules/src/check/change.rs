//! One change to a setting, from `set` in a file or from `--set`.

use std::cell::OnceCell;

use seine_model::Limits;

use super::constants::Constants;
use super::settings::{Addition, IGNORE_DOMAINS, Settings};
use crate::constant::Constant;
use crate::diagnostics::{Checked, Error, FLAG, Sources, Span};
use crate::syntax::ast::{self, Name};
use crate::text::Text;
use crate::types::Type;

/// In place of a rule's name: every rule that has the setting.
pub const EVERY_RULE: &str = "all";
/// In place of a rule's name: the timeouts of flows.
pub const FLOW_LIMITS: &str = "flow";

pub struct Change {
    rule: Name,
    pub name: Name,
    pub prefixes: Option<Given>,
    pub value: Given,
    /// The value as part of an ignore list, once a rule has read it so.
    pub addition: OnceCell<Addition>,
}

/// A value that is still to be checked against its setting's type.
pub struct Given {
    /// A flag gives bare text, with commas or line breaks between a list's members.
    form: Result<Constant, String>,
    pub span: Span,
    /// Whether `\x41` is four letters.
    is_literal: bool,
}

impl Change {
    pub fn of_file(set: &ast::Set, constants: &Constants) -> Checked<Self> {
        let given = |expr| {
            Ok(Given { form: Ok(constants.evaluate(expr)?), span: expr.span, is_literal: false })
        };
        Ok(Self {
            rule: set.rule.clone(),
            name: set.name.clone(),
            prefixes: set.prefixes.as_ref().map(given).transpose()?,
            value: given(&set.value)?,
            addition: OnceCell::new(),
        })
    }

    /// `key` is `RULE.NAME`, or `RULE.NAME@PREFIXES`.
    pub fn of_flag(key: &str, value: &str, sources: &mut Sources) -> Checked<Self> {
        let whole = sources.add(FLAG, &format!("{key}={value}"));
        let split = |span: Span, separator: char| match sources.text(span).find(separator) {
            Some(at) => {
                let end = span.start + at;
                (Span { end, ..span }, Some(Span { start: end + 1, ..span }))
            }
            None => (span, None),
        };
        let (key, value) = split(whole, '=');
        let (path, prefixes) = split(key, '@');
        let ((rule, Some(name)), Some(value)) = (split(path, '.'), value) else {
            return Err(
                Error::new(key, "expected RULE.NAME").help("such as address_scan.threshold")
            );
        };
        let named = |span| Name { text: sources.text(span).to_owned(), span };
        let given =
            |span| Given { form: Err(sources.text(span).to_owned()), span, is_literal: false };
        Ok(Self {
            rule: named(rule),
            name: named(name),
            prefixes: prefixes.map(given),
            value: given(value),
            addition: OnceCell::new(),
        })
    }

    /// As releases up to 0.4.0 read it.
    pub fn literal(mut self) -> Self {
        self.value.is_literal = true;
        self
    }

    /// An ignored domain includes the names under it, so `*.` before one adds nothing. Any other
    /// wildcard, a URL, or names that spaces part or DNS would encode, would match no name.
    pub fn without_wildcards(mut self) -> Checked<Self> {
        if self.name.text != IGNORE_DOMAINS {
            return Ok(self);
        }
        let mut domains = self.value.list(Some(Type::Text))?;
        for domain in &mut domains {
            let Constant::Text(text) = &*domain else { continue };
            if let Some(named) = named_list(&String::from_utf8_lossy(text)) {
                *domain = named;
                continue;
            }
            let pasted = without_marks(&String::from_utf8_lossy(text));
            let name = pasted.strip_prefix("*.").unwrap_or(&pasted).as_bytes();
            if name.iter().any(|byte| b"*:/;".contains(byte) || !byte.is_ascii_graphic()) {
                return Err(Error::new(self.value.span, format!("`{domain}` is not a domain"))
                    .help("write one such as `example.org`, which includes the names under it, or `xn--bcher-kva.example`"));
            }
            *domain = Constant::Text(name.into());
        }
        self.value.form = Ok(Constant::List(domains.into()));
        Ok(self)
    }

    /// `rules` and `settings` are in one order.
    pub fn apply(
        &self,
        rules: &[&Name],
        settings: &mut [Settings],
        limits: &mut Limits,
    ) -> Checked<()> {
        let Self { rule, name, .. } = self;
        let chosen = match rules.iter().position(|known| known.text == rule.text) {
            Some(at) => &mut settings[at..=at],
            None if rule.text == EVERY_RULE => settings,
            None if rule.text == FLOW_LIMITS => return self.apply_to_flows(limits),
            None => {
                let known = rules.iter().map(|rule| rule.text.as_str());
                let known = known.chain([EVERY_RULE, FLOW_LIMITS]);
                return Err(Error::unknown(rule.span, "rule", &rule.text, known));
            }
        };
        let has_it = |settings: &Settings| settings.names().any(|known| known == name.text);
        if !chosen.iter().any(has_it) {
            if let Some(advice) = chosen.iter().find_map(|rule| rule.successor_of(&name.text)) {
                let message = format!("the setting `{}` is no longer used", name.text);
                return Err(Error::new(name.span, message).help(advice));
            }
            let known: std::collections::BTreeSet<_> =
                chosen.iter().flat_map(Settings::names).collect();
            return Err(Error::unknown(name.span, "setting", &name.text, known));
        }
        chosen.iter_mut().filter(|rule| has_it(rule)).try_for_each(|rule| rule.change(self))
    }

    fn apply_to_flows(&self, limits: &mut Limits) -> Checked<()> {
        let Self { name, prefixes, value, .. } = self;
        if !Limits::NAMES.contains(&name.text.as_str()) {
            return Err(Error::unknown(name.span, "setting", &name.text, Limits::NAMES));
        }
        if let Some(prefixes) = prefixes {
            return Err(Error::new(prefixes.span, "flow settings hold for every address"));
        }
        let text = value.form.as_ref().map_or_else(String::clone, Constant::to_string);
        limits.set(&name.text, &text).map_err(|error| Error::new(value.span, error.to_string()))
    }
}

impl Given {
    pub fn one(&self, ty: &Type) -> Checked<Constant> {
        match &self.form {
            Ok(constant) => self.convert(constant, ty),
            Err(text) => self.convert(&bare(text, Some(ty), self.is_literal)[0], ty),
        }
    }

    /// A list of `ty`, or of its first member's type.
    pub fn list(&self, ty: Option<Type>) -> Checked<Vec<Constant>> {
        let list = self.form.clone().unwrap_or_else(|text| {
            let members = text
                .trim_start_matches('\u{feff}')
                .split([',', '\n', '\r'])
                .map(str::trim)
                .filter(|member| !member.is_empty());
            Constant::List(
                members.flat_map(|member| bare(member, ty.as_ref(), self.is_literal)).collect(),
            )
        });
        let ty = ty.or(list.member_type()).unwrap_or(Type::Text);
        list.members().iter().map(|member| self.convert(member, &ty)).collect()
    }

    /// A list that can take the place of a named one, which holds prefixes or texts.
    pub fn list_like_named(&self) -> Checked<Vec<Constant>> {
        let may_be_listed =
            |it: &Constant| matches!(it.ty(), None | Some(Type::Prefix | Type::Text));
        match self.list(None) {
            Ok(members) if members.iter().all(may_be_listed) => Ok(members),
            other => self.list(Some(Type::Text)).or(other),
        }
    }

    fn convert(&self, constant: &Constant, ty: &Type) -> Checked<Constant> {
        constant.to(ty).ok_or_else(|| {
            let expected = match ty {
                Type::Int => "a whole number",
                Type::Bool => "`true` or `false`",
                Type::Duration => "a duration such as `60`, `60s` or `5m`",
                Type::Addr => "an address",
                Type::Prefix => "an address or a prefix such as `10.0.0.0/8`",
                _ => "text",
            };
            Error::new(self.span, format!("expected {expected}, found `{constant}`"))
        })
    }
}

/// A domain may be pasted from a list with its quotes and brackets, or from a report that disarms its dots.
fn without_marks(domain: &str) -> String {
    let dots = ["[.]", "(.)", "{.}", "[dot]", "(dot)", r"\."];
    let domain = dots.iter().fold(domain.to_owned(), |domain, dot| domain.replace(dot, "."));
    match domain.trim_matches(|mark| "\"'`“”‘’[]<> ".contains(mark)) {
        "" => domain,
        name => name.to_owned(),
    }
}

fn named_list(text: &str) -> Option<Constant> {
    text.strip_prefix('@')
        .filter(|it| seine_lists::is_name(it))
        .map(|it| Constant::Named(it.into()))
}

/// Reads a flag's value, in which text has no quotes. Gives each thing that it may mean.
fn bare(text: &str, ty: Option<&Type>, is_literal: bool) -> Vec<Constant> {
    let parsed = text.parse().ok().map(Constant::Bool).or_else(|| Constant::parse(text));
    match parsed.or_else(|| named_list(text)).filter(|_| ty != Some(&Type::Text)) {
        Some(constant) => vec![constant],
        None if is_literal => vec![Constant::Text(text.as_bytes().into())],
        None => readings(text).into_iter().map(Constant::Text).collect(),
    }
}

/// Text may be spelt as in alerts, where each `\` begins a byte. With one such byte it may as well be
/// a Windows name, such as `CORP\xfeng`. The likelier reading is first.
fn readings(text: &str) -> Vec<Text> {
    let (literal, spelt) = (Text::from(text.as_bytes()), Text::unescaped(text.as_bytes()));
    let escapes = (literal.len() - spelt.len()) / (r"\xnn".len() - 1);
    let is_all_escaped = text.matches('\\').count() == escapes;
    match escapes == 0 || is_all_escaped && (escapes > 1 || spelt.contains(&b'\\')) {
        true => vec![spelt],
        false => vec![literal, spelt],
    }
}
