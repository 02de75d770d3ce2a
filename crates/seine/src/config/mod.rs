//! `--config FILE`. Its keys are the long flags, so a flag is declared, checked and documented once.

mod file;

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::OnceLock;

use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};

use self::file::Setting;

pub const FLAG: &str = "config";

/// The file and its settings for this command, some of which only the command can check.
static READ: OnceLock<(PathBuf, Vec<Setting>)> = OnceLock::new();

/// The file and the line that gave a `NAME=VALUE`, unless the command line did.
pub fn place_of(pair: &str) -> Option<(String, usize)> {
    let (path, settings) = READ.get()?;
    let setting = settings.iter().find(|setting| setting.value == pair)?;
    Some((path.display().to_string(), setting.line))
}

/// The command line, with the flags that its config file adds.
pub fn expand(mut root: Command, mut words: Vec<OsString>) -> anyhow::Result<Vec<OsString>> {
    // A required flag may be in the file, so mistakes are left to the real parse.
    let Ok(given) = root.clone().ignore_errors(true).try_get_matches_from(&words) else {
        return Ok(words);
    };
    let Some(path) = given.get_one::<PathBuf>(FLAG) else { return Ok(words) };
    root.build();
    let mut settings = file::read(path, &root)?;

    let (mut command, mut given, mut names) = (&root, &given, Vec::new());
    while let Some((name, inner)) = given.subcommand() {
        let Some(subcommand) = command.find_subcommand(name) else { return Ok(words) };
        (command, given) = (subcommand, inner);
        names.push(name);
    }
    let Some(&section) = names.first() else { return Ok(words) };
    settings.retain(|setting| setting.section.as_deref().is_none_or(|name| name == section));
    settings.retain(|setting| !is_cancelled(setting, given));
    let (_, settings) = READ.get_or_init(|| (path.clone(), settings));
    let in_section =
        |long: &str| settings.iter().any(|other| other.section.is_some() && other.long == long);
    let flags = settings.iter().filter_map(|setting| {
        let arg = command.get_arguments().find(|arg| arg.get_long() == Some(&setting.long))?;
        // Where --dir is optional it changes what the command does, so it has to be asked for.
        let is_optional_dir = setting.long == "dir" && !arg.is_required_set();
        let hidden = setting.section.is_none() && (is_optional_dir || in_section(&setting.long));
        let applies = adds_up(arg) || !hidden && !is_overridden(command, arg, given);
        applies.then(|| flag(setting, arg)).flatten()
    });

    // The file's flags come after the command's names and before its other words.
    let mut expanded = vec![words.remove(0)];
    for name in names {
        expanded.extend(words.iter().position(|word| word == name).map(|at| words.remove(at)));
    }
    Ok(expanded.into_iter().chain(flags).chain(words).collect())
}

/// `--unset` beats the file's `set`, and interfaces in place of its captures leave nothing to sort.
fn is_cancelled(Setting { long, value, .. }: &Setting, given: &ArgMatches) -> bool {
    let words = |id| given.try_get_raw(id).ok().flatten().into_iter().flatten();
    let name = value.to_str().and_then(|pair| pair.split('=').next()).unwrap_or_default();
    match long.as_str() {
        "set" => words("unset").any(|unset| unset == name),
        "sort" => words("interfaces").next().is_some() && words("read").next().is_none(),
        _ => false,
    }
}

/// Whether it is a list of settings, in which the command line overrides only those that it names.
fn adds_up(arg: &Arg) -> bool {
    matches!(arg.get_long(), Some("set" | "tune"))
}

/// A flag also overrides the others of its group: `-r` overrides `interface`.
fn is_overridden(command: &Command, arg: &Arg, given: &ArgMatches) -> bool {
    let groups = command.get_groups().filter(|group| group.is_required_set());
    let groups = groups.filter(|group| group.get_args().any(|id| id == arg.get_id()));
    let mut rivals = groups.flat_map(|group| group.get_args()).chain([arg.get_id()]);
    rivals.any(|id| given.value_source(id.as_str()) > Some(ValueSource::DefaultValue))
}

fn flag(Setting { long, value, .. }: &Setting, arg: &Arg) -> Option<OsString> {
    let mut flag = OsString::from(format!("--{long}"));
    if arg.get_action().takes_values() {
        flag.extend(["=".as_ref(), value.as_os_str()]);
    } else if value != "true" {
        return None;
    }
    Some(flag)
}
