//! What an alert can be found by, and what a person's words stand for.

use std::borrow::Cow;
use std::net::Ipv4Addr;
use std::str::FromStr;

use seine_incidents::Side;
use seine_model::{Alert, Hosts, PortBlock};
use serde::{Deserialize, Serialize};

const MAX_WORDS: usize = 8;
const SERVICE_PORTS: PortBlock = PortBlock { first: 0, last: 1023 };
/// Evidence that names nobody. The summary only restates the rest, amid plain words.
const UNSEARCHED: [&str; 5] = ["count", "spoofable", "summary", "@direction", "@client_ports"];

/// Something that an alert names.
#[derive(Clone, Copy)]
pub enum Term<'a> {
    Addresses(Hosts),
    /// In lower case.
    Name(&'a str),
}

/// One word of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Word {
    pub addresses: Option<Hosts>,
    /// As it was typed, as it reads if it was copied from a record, with `\xnn`, and undressed.
    /// A word that is no more than an address has none.
    pub spellings: Option<[String; 3]>,
}

/// Addresses, prefixes, users and domains that an alert must all name, in any role.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Subject([Option<Word>; MAX_WORDS]);

impl Subject {
    pub fn words(&self) -> impl Iterator<Item = &Word> {
        self.0.iter().flatten()
    }

    pub(super) fn is_in(&self, alert: &Alert) -> bool {
        self.words().all(|word| {
            let mut found = false;
            for_each_term(alert, |term| found |= word.finds(term));
            found
        })
    }
}

impl FromStr for Subject {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let visible = |word: &&str| !word.chars().all(is_invisible);
        let mut words = text.split_whitespace().filter(visible).map(Word::typed);
        let mut subject = Self::default();
        for place in &mut subject.0 {
            *place = words.next().transpose()?;
        }
        match (&subject.0[0], words.next()) {
            (None, _) => Err("give an address, a prefix, a user or a domain".into()),
            (_, Some(_)) => Err(format!("give at most {MAX_WORDS} words")),
            _ => Ok(subject),
        }
    }
}

/// Takes them dressed in any way that a search does.
pub fn read_hosts(text: &str) -> Result<Hosts, String> {
    let advice = "give an address, a prefix such as 192.0.2.0/24, or an address and a port";
    Ok(Word::typed(text.trim())?.addresses.ok_or(advice)?)
}

impl Word {
    fn typed(word: &str) -> Result<Self, String> {
        let plain = undressed(word);
        let range = |text: &str| {
            Hosts::read(text).or_else(|| Hosts::read(text.trim_end_matches(['.', ':'])))
        };
        if let Some(id) = community_id_in(word) {
            return Ok(Self {
                addresses: None,
                spellings: Some([(); 3].map(|()| id.to_lowercase())),
            });
        }
        if let addresses @ Some(_) = range(word) {
            return Ok(Self { addresses, spellings: None });
        }
        // It may be a name, or an address amid whatever was pasted with it, such as `src_ip=`.
        let is_inner = |c: char| c.is_alphanumeric() || ".:/-_@\\*".contains(c);
        let pieces = Vec::from_iter(plain.split(|c| !is_inner(c)).map(without_label));
        let mut found = pieces.iter().filter_map(|piece| range(piece));
        let whole = range(&plain);
        let (addresses, another) =
            (whole.or(found.next()), found.next().filter(|_| whole.is_none()));
        // Beside other text, two numbers are more likely a version.
        let is_broken = |piece: &&str| {
            (**piece == plain || piece.matches(['.', ':']).count() > 1) && is_broken_address(piece)
        };
        if another.is_some() || addresses.is_none() && pieces.iter().any(is_broken) {
            let advice = "give a whole address, or a prefix such as 192.0.2.0/24";
            return Err(format!("{word:?} is not an address; {advice}"));
        }
        let plain = if plain.is_empty() { word } else { &plain };
        let [name, plain] = [word, plain].map(|word| {
            let name = word.strip_prefix("*.").or(word.strip_prefix(['.', '@']));
            name.filter(|name| !name.is_empty()).unwrap_or(word)
        });
        let spellings = [name.to_lowercase().into(), readable(name), readable(plain)];
        let spellings = Some(spellings.map(|name: Cow<str>| without_root(&name).into()));
        Ok(Self { addresses, spellings })
    }

    fn finds(&self, term: Term) -> bool {
        match term {
            Term::Addresses(hosts) => self.addresses.is_some_and(|own| {
                // An address that is named with no port may be any subscriber's, but has its services.
                own.finds(&Hosts { ports: hosts.ports.or(Some(SERVICE_PORTS)), ..hosts })
            }),
            Term::Name(name) => self.spellings.iter().flatten().any(|it| it == name),
        }
    }
}

/// Also amid whatever was pasted with it.
fn community_id_in(word: &str) -> Option<&str> {
    const BASE64_BYTES: usize = 27;
    word.match_indices("1:").find_map(|(at, version)| {
        let id = word.get(at..at + version.len() + BASE64_BYTES + 1)?;
        let hash = id[version.len()..].strip_suffix('=')?;
        hash.bytes().all(|it| it.is_ascii_alphanumeric() || b"+/".contains(&it)).then_some(id)
    })
}

/// A word without what reports and tickets put round and into it: quotes, brackets, the rest of a
/// URL, and the `[.]` that keeps it from being a link.
fn undressed(word: &str) -> String {
    let mut word = word.to_lowercase().replace(is_invisible, "").replace("\\.", ".");
    for [open, close] in [['[', ']'], ['(', ')'], ['{', '}']] {
        let signs = [".", ":", "::", "@", "/", "://"].map(|sign| (sign, sign));
        for (written, sign) in signs.into_iter().chain([("dot", "."), ("at", "@")]) {
            word = word.replace(&format!("{open}{written}{close}"), sign);
        }
    }
    let is_dress = |c| "\"'`“”‘’«»<>(){},;".contains(c);
    let word = word.trim_start_matches(is_dress);
    let word = word.trim_end_matches(|c| is_dress(c) || ".?!…".contains(c));
    let host = word.split_once("://").and_then(|(_, url)| url.split(['/', '?', '#']).next());
    // A URL's port is that of a page, and tells no subscriber from another.
    let is_port = |(_, port): &(&str, &str)| port.parse::<u16>().is_ok();
    let word =
        host.map_or(word, |host| host.split_once(':').filter(is_port).map_or(host, |it| it.0));
    match word.strip_prefix('[').and_then(|rest| rest.rsplit_once(']')) {
        Some((inside, after)) if after.starts_with('/') => format!("{inside}{after}"),
        Some(_) if host.is_none() && Hosts::read(word).is_some() => word.into(),
        Some((inside, after)) if after.is_empty() || after.starts_with([':', '.']) => {
            inside.trim_matches(['[', ']', '"', '\'']).into()
        }
        _ => word.trim_matches(['[', ']', '"', '\'']).into(),
    }
}

/// Soft hyphens, and marks of no width, which come along from mail and web pages.
fn is_invisible(c: char) -> bool {
    matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

/// Takes off a field's name, as in `src_ip:192.0.2.7`. Hexadecimal digits may begin an address.
fn without_label(piece: &str) -> &str {
    let is_label = |label: &str| {
        label.starts_with(char::is_alphabetic) && !label.chars().all(|c| c.is_ascii_hexdigit())
    };
    piece.split_once(':').filter(|(label, _)| is_label(label)).map_or(piece, |(_, rest)| rest)
}

/// The client and the server, each with its port. A client behind a port block has all of that block.
pub fn ends(alert: &Alert) -> [Hosts; 2] {
    let flow = &alert.endpoints;
    let client_ports = alert.client_ports().unwrap_or(PortBlock::only(flow.client_port));
    [(flow.client, client_ports), (flow.server, PortBlock::only(flow.server_port))]
        .map(|(addr, ports)| Hosts::at(addr, Some(ports)))
}

/// The flow's addresses and Community ID, its incidents' ids, the rule's name and technique, and each
/// word of the subject and the evidence.
pub fn for_each_term(alert: &Alert, mut take: impl FnMut(Term)) {
    ends(alert).into_iter().map(Term::Addresses).for_each(&mut take);
    let incidents = Side::of(alert).map(|(_, actor)| actor.id(alert.endpoints.zone).to_string());
    for id in seine_detect::community_id(&alert.endpoints).into_iter().chain(incidents) {
        take(Term::Name(&id.to_ascii_lowercase()));
    }
    if !alert.technique.is_empty() {
        let technique = alert.technique.to_ascii_lowercase();
        let parent = technique.split_once('.').map(|(parent, _)| parent);
        parent.into_iter().chain([&*technique]).map(Term::Name).for_each(&mut take);
    }
    let evidence = alert.evidence.iter().filter(|(name, _)| !UNSEARCHED.contains(&name.as_str()));
    let evidence = evidence.flat_map(|(_, values)| values).filter(|value| !is_time(value));
    for text in [&alert.rule, &alert.subject].into_iter().chain(evidence) {
        for word in text.split_ascii_whitespace() {
            match Hosts::read(word) {
                Some(hosts) => take(Term::Addresses(hosts)),
                None => {
                    // An escaped blank shows only now, and a search parts its words there.
                    let name = readable(word);
                    let parts = name.split_whitespace().filter(|part| *part != name);
                    for name in parts.chain([&*name]) {
                        for_each_name(without_root(name), &mut take);
                    }
                }
            }
        }
    }
}

/// A name also goes by the domains above it, and an account by its user without the realm.
fn for_each_name(name: &str, take: &mut impl FnMut(Term)) {
    take(Term::Name(name));
    for (at, byte) in name.bytes().enumerate() {
        if matches!(byte, b'.' | b'@' | b'\\') {
            take(Term::Name(&name[at + 1..]));
        }
        if byte == b'@' {
            take(Term::Name(&name[..at]));
        }
    }
}

/// Taken for a name, such a word would find nothing, and that would read as an all-clear.
fn is_broken_address(word: &str) -> bool {
    let is_made_of = |others: &str, radix| {
        word.chars().all(|c| c.is_digit(radix) || others.contains(c))
            && word.starts_with(|c: char| c.is_digit(radix))
    };
    let before_port = word.split([':', '/']).next().unwrap_or_default();
    before_port.parse::<Ipv4Addr>().is_ok()
        || is_made_of("./*:-", 10) && word.contains('.')
        || is_made_of("./x", 10) && word.matches('.').count() > 1
        || is_made_of(":/*x", 16) && (word.find(':') == Some(4) || word.contains("::"))
}

fn is_time(value: &str) -> bool {
    value.len() == "2027-01-04T12:00:31.000114+0000".len() && value.ends_with("+0000")
}

fn without_root(name: &str) -> &str {
    name.strip_suffix('.').unwrap_or(name)
}

/// Undoes `\xnn`, reads the bytes as UTF-8 or else as Latin-1, and lowers the case.
fn readable(word: &str) -> Cow<'_, str> {
    if word.bytes().all(|byte| byte.is_ascii() && byte != b'\\' && !byte.is_ascii_uppercase()) {
        return word.into();
    }
    let bytes = seine_rules::unescape(word);
    let latin_1 = |_| bytes.iter().copied().map(char::from).collect::<String>().to_lowercase();
    str::from_utf8(&bytes).map_or_else(latin_1, str::to_lowercase).into()
}

#[test]
fn quoted_bracketed_and_defanged_words_find_what_they_stand_for() {
    // A name may look like a dressed address, so the word also finds itself, and no other name.
    let assert_stands_for = |word: &str, plain| {
        let (found, plain) = (Word::typed(word).unwrap(), Word::typed(plain).unwrap());
        assert_eq!((found.addresses, plain.spellings), (plain.addresses, None), "{word}");
        let own = [word, &undressed(word)].map(|it| without_root(&it.to_lowercase()).to_owned());
        assert!(found.spellings.iter().flatten().all(|it| own.contains(it)), "{word}");
    };
    let v4 = [
        "\"192.0.2.7\"",
        "'192.0.2.7',",
        "[192.0.2.7]",
        "(192.0.2.7)",
        "192.0.2[.]7",
        "192.0.2.7.",
    ];
    let more = ["192(dot)0{.}2\\.7", "hxxp://192.0.2[.]7:80/a", "[\"192.0.2.7\"]", "“192.0.2.7”"];
    for word in v4.into_iter().chain(more) {
        assert_stands_for(word, "192.0.2.7");
    }
    for word in ["[2001:db8::1]", "http://[2001:db8::1]:22/", "2001[:]db8[::]1", "<2001:DB8::1>"] {
        assert_stands_for(word, "2001:db8::1");
    }
    assert_stands_for("([2001:db8::1]:22)", "[2001:db8::1]:22");
    assert_stands_for("192.0.2[.]7:22,", "192.0.2.7:22");
    assert_stands_for("[2001:db8::]/32", "2001:db8::/32");
    assert!(Word::typed("\"192.0.2[.]\"").is_err());
    for (word, name) in
        [("\"*.Evil[.]example\"", "evil.example"), ("'admin'", "'admin'"), ("'", "'")]
    {
        assert!(Word::typed(word).unwrap().finds(Term::Name(name)), "{word}");
    }
}

#[test]
fn a_pasted_address_is_found_or_refused() {
    let subject = |text: &str| text.parse::<Subject>();
    let ranges = |text: &str| Vec::from_iter(subject(text).unwrap().words().map(|it| it.addresses));
    for address in ["192.0.2.7", "2001:db8::1", "fe80::", "192.0.2.0/24"] {
        for (before, after) in [
            ("(", ")."),
            ("\"", "\"."),
            ("", "?"),
            ("", ":"),
            ("src_ip=", ""),
            ("source.ip:", ""),
            ("\"src_ip\":\"", "\","),
            ("\u{feff}", "\u{200b}"),
            ("\u{200e} \u{a0}", "\u{3000}"),
            ("client=", "#53"),
        ] {
            let pasted = format!("{before}{address}{after}");
            if pasted == "fe80:::" {
                assert!(subject(&pasted).is_err());
                continue;
            }
            assert_eq!(ranges(&pasted), ranges(address), "{pasted}");
            // It may find itself as a name, and no other.
            let own = [&pasted, &undressed(&pasted)].map(|it| without_root(it).to_owned());
            let found = subject(&pasted).unwrap();
            let mut names = found.words().flat_map(|it| it.spellings.iter().flatten());
            assert!(names.all(|it| own.contains(it)), "{pasted}");
        }
    }
    for unclear in ["10.1.0.x", "10.1.X.X", "ip=10.1.0", "10.0.0.1,10.0.0.2", "10.0.0.1:22/tcp"] {
        assert!(subject(unclear).is_err(), "{unclear}");
    }
    for name in [
        "user:192.0.2.7",
        "test#1.0",
        "123.xxx",
        "192.0.2.7.example",
        "7.2.0.192.in-addr.arpa",
        "100@192.0.2.7",
        "cn=a,dc=b",
    ] {
        for word in [name.into(), format!("({name})?")] {
            assert!(Word::typed(&word).unwrap().finds(Term::Name(name)), "{word}");
        }
    }
}
