//! `--config FILE`. Its keys are the long flags, so a flag is declared, checked and documented once.

mod file;
#[cfg(test)]
mod tests;

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::OnceLock;

use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use seine_forward::Target;

use self::file::{Setting, Use};

pub const FLAG: &str = "config";

static READ: OnceLock<Read> = OnceLock::new();

struct Read {
    path: PathBuf,
    /// Its values for this command, some of which only the command can check.
    uses: Vec<Use>,
    /// The keys that gave them.
    keys: Vec<(String, Scope)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    EveryCommand,
    ThisCommand,
}

/// Where the file gave that flag, unless the command line has it.
pub fn scope_of(long: &str) -> Option<Scope> {
    READ.get()?.keys.iter().rfind(|(key, _)| key == long).map(|(_, scope)| *scope)
}

/// The file and the line that gave a `NAME=VALUE`, unless the command line did.
pub fn place_of(pair: &str) -> Option<(String, usize)> {
    let Read { path, uses, .. } = READ.get()?;
    let used = uses.iter().find(|it| it.value.as_ref().is_some_and(|value| value == pair))?;
    Some((path.display().to_string(), used.line))
}

/// The command line, with the flags that its config file adds.
pub fn expand(mut root: Command, mut words: Vec<OsString>) -> anyhow::Result<Vec<OsString>> {
    // A required flag may be in the file, so mistakes are left to the real parse.
    let Ok(given) = root.clone().ignore_errors(true).try_get_matches_from(&words) else {
        return Ok(words);
    };
    let Some(path) = given.get_one::<PathBuf>(FLAG) else { return Ok(words) };
    root.build();
    let (mut command, mut given, mut names) = (&root, &given, Vec::new());
    while let Some((name, inner)) = given.subcommand() {
        let Some(subcommand) = command.find_subcommand(name) else { return Ok(words) };
        (command, given) = (subcommand, inner);
        names.push(name);
    }
    let mut settings = file::read(path, &root, command)?;
    let Some(&section) = names.first() else { return Ok(words) };
    settings.retain(|setting| setting.section.as_deref().is_none_or(|name| name == section));
    // `false` takes out even the top's `set` and `tune`, which are otherwise merged.
    let taken_out = settings.iter().filter(|it| it.section.is_some() && it.is_false);
    let taken_out = Vec::from_iter(taken_out.map(|it| it.long.clone()));
    settings.retain(|setting| !taken_out.contains(&setting.long));
    let arg_of = |setting: &Setting| {
        let arg = command.get_arguments().find(|arg| arg.get_long() == Some(&setting.long));
        arg.expect("only this command's keys are read")
    };
    let is_typed =
        |arg: &&Arg| given.value_source(arg.get_id().as_str()) > Some(ValueSource::DefaultValue);
    let typed = Vec::from_iter(command.get_arguments().filter(is_typed));
    let in_section = settings.iter().filter(|it| it.section.is_some());
    let is_on = |it: &Setting| it.uses.as_ref().is_ok_and(|uses| !uses.is_empty());
    let in_section = Vec::from_iter(in_section.map(|it| (arg_of(it), is_on(it))));
    let (mut flags, mut all_uses, mut keys) = (Vec::new(), Vec::new(), Vec::new());
    for setting in settings {
        let arg = arg_of(&setting);
        // Where --dir is optional it changes what the command does, so it has to be asked for.
        let is_optional_dir = setting.long == "dir" && !arg.is_required_set();
        let hides = |&(other, is_on): &(&Arg, bool)| {
            other == arg || is_on && are_rivals(command, arg, other)
        };
        let is_hidden =
            setting.section.is_none() && (is_optional_dir || in_section.iter().any(hides));
        let is_overridden =
            typed.iter().any(|other| *other == arg || are_rivals(command, arg, other));
        // It says what is sent, so a flag that cannot go with it is a mistake to report.
        let is_overridden = is_overridden && (setting.long != "incidents" || typed.contains(&arg));
        // A value at the top is meant for the commands whose flag takes one.
        let is_hidden = is_hidden
            || setting.section.is_none()
                && setting.uses.is_err()
                && !arg.get_action().takes_values();
        if adds_up(arg) || !is_hidden && !is_overridden {
            let mut uses = setting.uses?;
            uses.retain(|used| !is_cancelled(&setting.long, used, given));
            flags.extend(uses.iter().map(|used| flag(&setting.long, used)));
            all_uses.extend(uses);
            let scope = setting.section.map_or(Scope::EveryCommand, |_| Scope::ThisCommand);
            keys.extend((!is_overridden).then_some((setting.long, scope)));
        }
    }
    READ.get_or_init(|| Read { path: path.clone(), uses: all_uses, keys });

    // The file's flags come after the command's names and before its other words.
    let mut expanded = vec![words.remove(0)];
    for name in names {
        expanded.extend(words.iter().position(|word| word == name).map(|at| words.remove(at)));
    }
    Ok(expanded.into_iter().chain(flags).chain(words).collect())
}

/// `--unset` beats the file's settings. Interfaces in place of its captures leave nothing to sort, and
/// another kind of target has no use for the credentials of the file's.
fn is_cancelled(long: &str, used: &Use, given: &ArgMatches) -> bool {
    let words = |id| given.try_get_raw(id).ok().flatten().into_iter().flatten();
    let name = used.value.as_ref().and_then(|pair| pair.to_str()?.split('=').next());
    let (name, is_unset) =
        (name.unwrap_or_default().trim(), |key: &str| words("unset").any(|it| it == key));
    let target = given.try_get_one::<Target>("to").ok().flatten();
    match long {
        "set" => is_unset(name),
        "network" | "port-block" => is_unset(&format!("{long}:{name}")),
        "sort" => words("interfaces").next().is_some() && words("read").next().is_none(),
        "ca" => target.is_some_and(|target| !target.has_tls()),
        "authorization" => target.is_some_and(|target| !target.is_http()),
        _ => false,
    }
}

/// Whether it is a list of settings, in which the command line overrides only those that it names.
fn adds_up(arg: &Arg) -> bool {
    matches!(arg.get_long(), Some("set" | "tune"))
}

/// Whether one takes the other's place: they cannot go together, or both name the sources.
fn are_rivals(command: &Command, one: &Arg, other: &Arg) -> bool {
    let excludes = |one, other| command.get_arg_conflicts_with(one).contains(&other);
    let is_source = |arg: &Arg| matches!(arg.get_long(), Some("read" | "interface"));
    excludes(one, other) || excludes(other, one) || is_source(one) && is_source(other)
}

fn flag(long: &str, used: &Use) -> OsString {
    let mut flag = OsString::from(format!("--{long}"));
    flag.extend(used.value.iter().flat_map(|value| ["=".as_ref(), value.as_os_str()]));
    flag
}
