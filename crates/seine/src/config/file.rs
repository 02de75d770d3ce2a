//! Reads a config file, and checks all of it against the flags of every command.

use std::any::TypeId;
use std::ffi::OsString;
use std::ops::Range;
use std::path::{Path, PathBuf};

use clap::{Arg, ArgAction, Command};
use seine_archive::Place;
use seine_forward::Target;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::args;
use crate::exit::usage;
use crate::spelling::suggest;

/// One key of the file.
pub struct Setting {
    /// The command that it is for. `None` is every command that has the flag.
    pub section: Option<String>,
    pub long: String,
    /// As the command that runs reads it. A mistake counts only if nothing overrides the key.
    pub uses: anyhow::Result<Vec<Use>>,
    pub is_false: bool,
}

/// One use of a flag.
pub struct Use {
    pub value: Option<OsString>,
    pub line: usize,
}

struct Mistake(Range<usize>, String);

type Value<'a> = Spanned<DeValue<'a>>;

/// The keys that `running` has flags for. Top-level ones come first, and otherwise they are in the
/// file's order.
pub fn read(path: &Path, root: &Command, running: &Command) -> anyhow::Result<Vec<Setting>> {
    let text = seine_files::read_text(path)
        .map_err(|error| usage(format!("cannot read the config {}: {error}", path.display())))?;
    let mut reader = ConfigParser { root, running, path, text: &text, settings: Vec::new() };
    DeTable::parse(&text)
        .map_err(|error| Mistake(error.span().unwrap_or_default(), error.message().into()))
        .and_then(|table| reader.section(table.get_ref(), None))
        .map_err(|mistake| reader.report(mistake))?;
    reader.settings.sort_by_key(|setting| setting.section.is_some());
    Ok(reader.settings)
}

fn line_of(text: &str, span: Range<usize>) -> usize {
    1 + text.bytes().take(span.start).filter(|&byte| byte == b'\n').count()
}

struct ConfigParser<'a> {
    root: &'a Command,
    text: &'a str,
    running: &'a Command,
    path: &'a Path,
    settings: Vec<Setting>,
}

impl ConfigParser<'_> {
    fn report(&self, Mistake(span, why): Mistake) -> anyhow::Error {
        let (name, number) = (self.path.display(), line_of(self.text, span));
        let line = self.text.lines().nth(number - 1).unwrap_or_default().trim();
        usage(format!("{name}:{number}: {why}\n  {}", line.replace(char::is_control, " ")))
    }

    fn section(&mut self, table: &DeTable, section: Option<&Command>) -> Result<(), Mistake> {
        let flags = flags_of(section.unwrap_or(self.root));
        for (key, value) in in_order(table) {
            let long = key.get_ref().replace('_', "-");
            let command = self.root.find_subcommand(&long).filter(|_| section.is_none());
            if let (Some(command), Some(inner)) = (command, value.get_ref().as_table()) {
                self.section(inner, Some(command))?;
                continue;
            }
            // Commands may read one flag differently. The one that runs checks it again.
            let namesakes = flags.iter().filter(|arg| arg.get_long() == Some(&long));
            let is_false = value.get_ref().as_bool() == Some(false);
            let is_empty = value.get_ref().as_array().is_some_and(|members| members.is_empty());
            let takes_out = section.is_some() && (is_false || is_empty);
            let read = |arg| if takes_out { Ok(Vec::new()) } else { self.values(arg, value) };
            let readings = namesakes.map(|arg| read(arg));
            readings.reduce(Result::or).ok_or_else(|| {
                Mistake(key.span(), self.unknown(key.get_ref(), value, &flags, section))
            })??;
            if let Some(arg) = self.running.get_arguments().find(|it| it.get_long() == Some(&long))
            {
                let section = section.map(|command| command.get_name().to_owned());
                let uses = read(arg).map_err(|mistake| self.report(mistake));
                self.settings.push(Setting { section, long, uses, is_false });
            }
        }
        Ok(())
    }

    fn unknown(&self, key: &str, value: &Value, flags: &[&Arg], at: Option<&Command>) -> String {
        let keys = flags.iter().filter_map(|arg| Some(arg.get_long()?.replace('-', "_")));
        match at {
            Some(command) => {
                format!("unknown key `{key}` in [{}]; {}", command.get_name(), suggest(key, keys))
            }
            None if value.get_ref().is_table() => {
                let tables = flags.iter().filter(|arg| is_repeatable(arg));
                let commands = self.root.get_subcommands().map(Command::get_name);
                let known = commands.chain(tables.filter_map(|arg| arg.get_long()));
                format!("unknown section [{key}]; {}", suggest(key, known.map(Into::into)))
            }
            None => format!("unknown key `{key}`; {}", suggest(key, keys)),
        }
    }

    fn values(&self, arg: &Arg, value: &Value) -> Result<Vec<Use>, Mistake> {
        let used = |span, value| Use { value, line: line_of(self.text, span) };
        let wrong = |why: &str| Err(Mistake(value.span(), why.into()));
        let texts = match value.get_ref() {
            DeValue::Boolean(on) if arg.get_num_args().is_some_and(|it| it.min_values() == 0) => {
                return Ok(Vec::from_iter(on.then(|| used(value.span(), None))));
            }
            _ if !arg.get_action().takes_values() => return wrong("expected true or false"),
            DeValue::Boolean(_) => return wrong("expected a value, since this is no switch"),
            DeValue::Array(members) if is_repeatable(arg) => {
                members.iter().map(|member| Ok((member.span(), scalar(member)?))).collect()
            }
            DeValue::Table(table) if is_repeatable(arg) => pairs(table, ""),
            _ => Ok(vec![(value.span(), scalar(value)?)]),
        };
        let checked = texts?.into_iter().map(|(span, text)| {
            check(arg, &text).map_err(|why| Mistake(span.clone(), why))?;
            Ok(used(span, Some(self.resolve(arg, text))))
        });
        checked.collect()
    }

    /// Relative paths start from the file's folder.
    fn resolve(&self, arg: &Arg, text: String) -> OsString {
        let (kind, folder) = (arg.get_value_parser().type_id(), self.path.with_file_name(""));
        let in_folder = |file: &str| if file == "-" { file.into() } else { folder.join(file) };
        let is_file = || matches!(Target::parse(text.clone().into()), Ok(Target::File(_)));
        let is_folder = || matches!(text.parse(), Ok(Place::Folder(_)));
        if arg.get_long() == Some("read") {
            args::source_from(&folder, &text)
        } else if kind == TypeId::of::<PathBuf>()
            || kind == TypeId::of::<Target>() && is_file()
            || kind == TypeId::of::<Place>() && is_folder()
        {
            in_folder(&text).into()
        } else if kind == TypeId::of::<args::ListFile>()
            && let Some((name, file)) = text.split_once('=')
        {
            [name.into(), OsString::from(in_folder(file))].join("=".as_ref())
        } else {
            text.into()
        }
    }
}

/// Those of a command and of all below it.
pub(super) fn flags_of(command: &Command) -> Vec<&Arg> {
    let is_setting = |arg: &&Arg| {
        let long = arg.get_long();
        !arg.is_hide_set()
            && long.is_some_and(|long| ![super::FLAG, "help", "version"].contains(&long))
    };
    let own = command.get_arguments().filter(is_setting);
    own.chain(command.get_subcommands().flat_map(flags_of)).collect()
}

fn is_repeatable(arg: &Arg) -> bool {
    matches!(arg.get_action(), ArgAction::Append)
}

fn in_order<'a, 'i>(
    table: &'a DeTable<'i>,
) -> Vec<(&'a Spanned<toml::de::DeString<'i>>, &'a Value<'i>)> {
    let mut entries: Vec<_> = table.iter().collect();
    entries.sort_by_key(|(key, _)| key.span().start);
    entries
}

/// A table as `KEY.KEY=VALUE` texts, with commas between the members of a list.
fn pairs(table: &DeTable, prefix: &str) -> Result<Vec<(Range<usize>, String)>, Mistake> {
    let mut found = Vec::new();
    for (key, value) in in_order(table) {
        let key = format!("{prefix}{}", key.get_ref());
        let text = match value.get_ref() {
            DeValue::Table(inner) => {
                found.extend(pairs(inner, &format!("{key}."))?);
                continue;
            }
            DeValue::Array(members) => {
                members.iter().map(list_member).collect::<Result<Vec<_>, _>>()?.join(",")
            }
            _ => scalar(value)?,
        };
        found.push((value.span(), format!("{key}={text}")));
    }
    Ok(found)
}

fn list_member(member: &Value) -> Result<String, Mistake> {
    let why = "a member of this list cannot hold a comma; give each its own quotes";
    let text = Some(scalar(member)?).filter(|text| !text.contains(','));
    text.ok_or_else(|| Mistake(member.span(), why.into()))
}

fn scalar(value: &Value) -> Result<String, Mistake> {
    match value.get_ref() {
        DeValue::String(text) => Ok(text.to_string()),
        DeValue::Integer(number) => Ok(number.to_string()),
        DeValue::Float(number) => Ok(number.to_string()),
        DeValue::Boolean(on) => Ok(on.to_string()),
        DeValue::Datetime(time) => Ok(time.to_string()),
        other => {
            Err(Mistake(value.span(), format!("expected one value, not this {}", other.type_str())))
        }
    }
}

/// Runs the flag's own parser, so that its complaint can point at a line of the file.
fn check(arg: &Arg, text: &str) -> Result<(), String> {
    let long = arg.get_long().unwrap_or_default();
    let alone = Arg::new("value").long("value").value_parser(arg.get_value_parser().clone());
    let alone = alone.value_delimiter(arg.get_value_delimiter());
    let parsed = Command::new("").arg(alone).try_get_matches_from(["", &format!("--value={text}")]);
    parsed.map(drop).map_err(|error| {
        let choices: Vec<_> =
            arg.get_possible_values().iter().map(|v| v.get_name().into()).collect();
        let why = match std::error::Error::source(&error) {
            Some(cause) => cause.to_string(),
            None if choices.is_empty() => "it cannot be empty".into(),
            None => suggest(text, choices),
        };
        format!("`{text}` is no value for `{}`: {why}", long.replace('-', "_"))
    })
}
