//! Holds every flag of every command to the same result from the file as from the command line.

use std::path::Path;

use clap::CommandFactory;

use super::*;

const SAMPLES: [&str; 19] = [
    "3",
    "30",
    "plain",
    "1GiB",
    "15m",
    "192.0.2.7",
    "192.0.2.7:80",
    "k=192.0.2.7:80",
    "batch_ms=50",
    "own=192.0.2.0/24",
    "192.0.2.0/24=512",
    "1=2",
    "inbound",
    "vlan",
    "rate=100",
    "realtime",
    "kill",
    "name",
    "1:LQU9qZlK+B5F3KDmev6m5PMibrg=",
];

/// Each command with the words that name it.
fn commands(command: &Command, names: &[String]) -> Vec<(Vec<String>, Command)> {
    let below = command.get_subcommands().filter(|it| it.get_name() != "help" && !it.is_hide_set());
    let below = below.flat_map(|it| commands(it, &[names, &[it.get_name().into()]].concat()));
    below.chain((!names.is_empty()).then(|| (names.into(), command.clone()))).collect()
}

/// A value for the file in `folder`, and the flag that means the same.
fn sample(arg: &Arg, folder: &Path) -> (String, String) {
    let (long, folder) = (arg.get_long().unwrap(), folder.display());
    if arg.get_num_args().unwrap().min_values() == 0 {
        return ("true".into(), format!("--{long}"));
    }
    // The help's words say what is a path, whatever type the flag has.
    let kind = arg.get_value_names().unwrap()[0].as_str();
    if kind.ends_with("FILE")
        || kind.starts_with("FOLDER|")
        || ["FOLDER", "DIR", "D", "NEW", "PATH", "PROGRAM", "TARGET"].contains(&kind)
    {
        let name = if kind.contains('=') { "name=" } else { "" };
        return (format!("\"{name}7\""), format!("--{long}={name}{folder}/7"));
    }
    let alone = Arg::new("value").long("value").value_parser(arg.get_value_parser().clone());
    let fits = |it: &String| {
        Command::new("").arg(&alone).try_get_matches_from(["", "--value", it]).is_ok()
    };
    let choices = arg.get_possible_values().into_iter().map(|it| it.get_name().to_owned());
    let value = choices.chain(SAMPLES.map(String::from)).find(fits).expect(long);
    let value =
        if arg.get_value_delimiter().is_some() { format!("{value},{value}") } else { value };
    (format!("{value:?}"), format!("--{long}={value}"))
}

/// The flags that the file adds to these words.
fn added(folder: &Path, config: &str, words: &[String]) -> anyhow::Result<Vec<String>> {
    let path = folder.join("seine.toml");
    std::fs::write(&path, config)?;
    let words = [&["seine".into()], words, &[format!("--config={}", path.display())]].concat();
    let all = expand(crate::Cli::command(), words.iter().map(Into::into).collect())?;
    Ok(all
        .into_iter()
        .map(|it| it.into_string().unwrap())
        .filter(|it| !words.contains(it))
        .collect())
}

#[test]
fn every_key_gives_its_flag_beside_any_flag_that_can_go_with_it() {
    let (folder, mut root) = (tempfile::tempdir().unwrap(), crate::Cli::command());
    let folder = folder.path();
    root.build();
    for (names, command) in commands(&root, &[]) {
        let settings = file::flags_of(&command);
        let own = Vec::from_iter(command.get_arguments().filter(|it| settings.contains(it)));
        for arg in &own {
            let (long, (value, flag)) = (arg.get_long().unwrap(), sample(arg, folder));
            let (at_top, expected) = (format!("{long} = {value}"), [flag]);
            let in_section = format!("[{}]\n{at_top}", names[0]);
            assert_eq!(added(folder, &in_section, &names).unwrap(), expected, "{names:?}");
            if long != "dir" || arg.is_required_set() {
                assert_eq!(added(folder, &at_top, &names).unwrap(), expected, "{names:?}");
                assert!(long != "dir" || arg.get_env().is_some(), "{names:?} ignores SEINE_DIR");
            }
            // TOML has no room for a key and a section of one name.
            let nothings = [("false", false), ("[]", adds_up(arg))];
            for (nothing, is_merged) in nothings.into_iter().filter(|_| long != names[0]) {
                let both = format!("{at_top}\n[{}]\n{long} = {nothing}", names[0]);
                let expected = if is_merged { &expected[..] } else { &[] };
                assert_eq!(added(folder, &both, &names).unwrap(), expected, "{both}");
            }
            for other in own.iter().filter(|other| *other != arg) {
                let pair = [long, other.get_long().unwrap()];
                let words = [&names[..], &[sample(other, folder).1]].concat();
                let both = [&["seine".into()], &words[..], &expected].concat();
                let clash = root.try_get_matches_from_mut(both).err().map(|error| error.kind());
                let is_replaced = clash == Some(clap::error::ErrorKind::ArgumentConflict)
                    && long != "incidents"
                    || matches!(
                        pair,
                        ["read" | "sort", "interface"]
                            | ["interface", "read"]
                            | ["set", "unset"]
                            | ["ca" | "authorization", "to"]
                    );
                let expected = if is_replaced { &[] } else { &expected[..] };
                assert_eq!(added(folder, &in_section, &words).unwrap(), expected, "{words:?}");
            }
        }
    }
}

#[test]
fn a_section_replaces_the_top_as_the_command_line_does() {
    let folder = tempfile::tempdir().unwrap();
    let added = |command: &str, config| added(folder.path(), config, &[command.into()]);
    for (command, config, flags) in [
        ("detect", "interface = 'eth1'\n[detect]\nread = '-'", "--read=-"),
        ("alerts", "rule = ['port_scan']\n[alerts]\nrule = []", ""),
        ("forward", "provisional = true\n[forward]\nprovisional = false", ""),
        ("forward", "provisional = true\n[forward]\nincidents = false", "--provisional"),
        ("node", "workers = '2..4'\n[node]\nworkers = 2", "--workers=2"),
        ("alerts", "provisional = 'early.json'", ""),
        ("gen", "merged = '-'", "--merged=-"),
    ] {
        assert_eq!(added(command, config).unwrap().join(" "), flags, "{config}");
    }
    let said = added("node", "\nworkers = '2..4'").unwrap_err().to_string();
    assert!(said.contains("seine.toml:2: `2..4` is no value"), "{said}");
}
