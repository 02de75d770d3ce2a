//! From text to tokens.

use std::net::Ipv6Addr;

use crate::constant::Constant;
use crate::diagnostics::{Checked, Error, Span};
use crate::text::Spelling;

/// Longer symbols come before those that they start with.
const SYMBOLS: [&str; 23] = [
    "==", "!=", "<=", ">=", "<", ">", "=", "{", "}", "[", "]", "(", ")", ",", ":", ".", "+", "-",
    "*", "/", "%", "&", "|",
];

/// What people who know other languages type, and what to tell them.
const FOREIGN: [(&str, &str); 8] = [
    ("&&", "write `and`"),
    ("||", "write `or`"),
    ("//", "comments start with `#`"),
    ("+=", "write `x = x + 1`, or `.add()` for a counter"),
    ("-=", "write `x = x - 1`"),
    (";", "statements need no `;`"),
    ("'", "text goes in double quotes"),
    ("!", "write `not`"),
];

pub struct Token<'a> {
    pub kind: Kind,
    /// Empty at the end of the file.
    pub text: &'a str,
    pub span: Span,
}

#[derive(PartialEq)]
pub enum Kind {
    Word,
    Symbol,
    Literal(Constant),
    End,
}

/// The last token is always `End`. Long runs of a list's members are one literal each, since a token,
/// a comma and an expression for each member would take twenty times the text.
pub fn folded_tokens(text: &str, whole: Span) -> Checked<Vec<Token<'_>>> {
    const RUN: usize = 2 * 1_024;
    let mut start = 0;
    read(text, whole, |tokens| {
        let [.., before, member, Token { text: ",", .. }] = &tokens[..] else { return };
        let kind = |token: &Token| match &token.kind {
            Kind::Literal(Constant::Named(_) | Constant::List(_)) => None,
            Kind::Literal(it) => Some(std::mem::discriminant(it)),
            _ => None,
        };
        if kind(member).is_none() || before.text != "," {
            start = tokens.len();
        } else if kind(member) != kind(&tokens[start]) {
            start = tokens.len() - 2;
        } else if tokens.len() - start == RUN {
            let (text, span) = (tokens[start].text, tokens[start].span);
            let members = tokens.drain(start..start + RUN - 1).filter_map(|it| match it.kind {
                Kind::Literal(member) => Some(member),
                _ => None,
            });
            let kind = Kind::Literal(Constant::List(members.collect()));
            tokens.insert(start, Token { kind, text, span });
            start = tokens.len();
        }
    })
}

fn read<'a>(
    text: &'a str,
    whole: Span,
    mut after_each: impl FnMut(&mut Vec<Token<'a>>),
) -> Checked<Vec<Token<'a>>> {
    let file = whole.file;
    let mut tokens: Vec<Token> = Vec::new();
    let mut rest = text.trim_start();
    while !rest.is_empty() {
        if rest.starts_with('#') {
            rest = rest.split_once(['\r', '\n']).map_or("", |(_, rest)| rest.trim_start());
            continue;
        }
        let start = whole.start + text.len() - rest.len();
        let after_dot = tokens.last().is_some_and(|token| token.text == ".");
        let (kind, len) = token(rest, after_dot, &|len| Span { file, start, end: start + len })?;
        tokens.push(Token {
            kind,
            text: &rest[..len],
            span: Span { file, start, end: start + len },
        });
        after_each(&mut tokens);
        rest = rest[len..].trim_start();
    }
    let last = tokens.last().map_or(Span { end: whole.start, ..whole }, |token| token.span);
    tokens.push(Token { kind: Kind::End, text: "", span: last });
    Ok(tokens)
}

/// The token at the start of `rest`, and its length. `span` makes the span of a length.
fn token(rest: &str, after_dot: bool, span: &dyn Fn(usize) -> Span) -> Checked<(Kind, usize)> {
    let in_word = |c: char| c.is_ascii_alphanumeric() || c == '_';
    let word = run(rest, in_word);
    if rest.starts_with('"') || rest.starts_with("r\"") {
        return text(rest, span);
    }
    if let Some(name) = rest.strip_prefix('@').map(|it| run(it, seine_lists::is_in_name))
        && !name.is_empty()
    {
        return Ok((Kind::Literal(Constant::Named(name.into())), 1 + name.len()));
    }
    if let Some(len) = literal_len(rest).filter(|_| !after_dot) {
        let literal = Constant::parse(&rest[..len]).ok_or_else(|| {
            Error::new(span(len), "this is no number, duration, address or prefix")
                .help("they look like `25`, `90s` (ms, s, m, h, d), `10.0.0.1` and `10.0.0.0/8`")
        })?;
        return Ok((Kind::Literal(literal), len));
    }
    match word {
        "true" | "false" => return Ok((Kind::Literal(Constant::Bool(word == "true")), word.len())),
        "" => {}
        _ => return Ok((Kind::Word, word.len())),
    }
    let foreign =
        FOREIGN.iter().find(|(text, _)| rest.starts_with(text) && !rest.starts_with("!="));
    if let Some((text, help)) = foreign {
        return Err(Error::new(span(text.len()), format!("unexpected `{text}`")).help(*help));
    }
    let symbol = SYMBOLS.iter().find(|symbol| rest.starts_with(*symbol));
    symbol.map(|symbol| (Kind::Symbol, symbol.len())).ok_or_else(|| {
        let character = rest.chars().next().unwrap_or_default();
        Error::new(span(character.len_utf8()), format!("unexpected character {character:?}"))
    })
}

/// The length of the number, duration, address or prefix that starts `rest`.
fn literal_len(rest: &str) -> Option<usize> {
    let ipv6 = Some(run(rest, |c| c.is_ascii_hexdigit() || c == ':' || c == '.'));
    let ipv6 = ipv6.filter(|it| !it.is_empty())?;
    let literal = match ipv6.parse::<Ipv6Addr>() {
        Ok(_) => ipv6,
        Err(_) if rest.starts_with(|c: char| c.is_ascii_digit()) => {
            run(rest, |c| c.is_ascii_alphanumeric() || c == '_' || c == '.')
        }
        Err(_) => return None,
    };
    match rest[literal.len()..].strip_prefix('/').filter(|_| literal.contains(['.', ':'])) {
        Some(bits) => Some(literal.len() + 1 + run(bits, |c| c.is_ascii_digit()).len()),
        None => Some(literal.len()),
    }
}

/// `"text"` with escapes, or `r"text"` without.
fn text(rest: &str, span: &dyn Fn(usize) -> Span) -> Checked<(Kind, usize)> {
    let raw = rest.starts_with('r');
    let (mut at, mut text) = (1 + usize::from(raw), Spelling::default());
    loop {
        let (byte, len) = match rest.as_bytes()[at..] {
            [] | [b'\n', ..] => return Err(Error::new(span(at), "this text has no closing `\"`")),
            [b'"', ..] => return Ok((Kind::Literal(Constant::Text(text.finish())), at + 1)),
            [b'\\', ..] if !raw => escape(&rest[at + 1..]).ok_or_else(|| {
                Error::new(Span { start: span(at).end, ..span(at + 1) }, "unknown escape").help(
                    r#"the escapes are \\ \" \n \r \t and \xNN; write r"..." to keep backslashes"#,
                )
            })?,
            [byte, ..] => (byte, 1),
        };
        text.push(byte, len == r"\xNN".len());
        at += len;
    }
}

/// The byte that an escape stands for, and its length with the backslash.
fn escape(rest: &str) -> Option<(u8, usize)> {
    match rest.bytes().next()? {
        byte @ (b'\\' | b'"') => Some((byte, 2)),
        b'n' => Some((b'\n', 2)),
        b'r' => Some((b'\r', 2)),
        b't' => Some((b'\t', 2)),
        b'x' => Some((u8::from_str_radix(rest.get(1..3)?, 16).ok()?, 4)),
        _ => None,
    }
}

fn run(text: &str, belongs: impl Fn(char) -> bool) -> &str {
    &text[..text.find(|c| !belongs(c)).unwrap_or(text.len())]
}

#[test]
fn a_folded_list_has_the_same_members_in_far_fewer_tokens() {
    let member = |nth: usize| match nth {
        3_000 => "-1".into(),
        5_000 => "other".into(),
        ..20_000 => nth.to_string(),
        _ => format!("\"{nth}\""),
    };
    let text = format!("[{}]", Vec::from_iter((0..50_000).map(member)).join(", "));
    let whole = Span { file: 0, start: 0, end: text.len() };
    let [plain, folded] =
        [read(&text, whole, |_| {}), folded_tokens(&text, whole)].map(|it| it.ok().unwrap());
    let spelt = |token: &Token| match &token.kind {
        Kind::Literal(it) => Vec::from_iter(it.members().iter().map(Constant::to_string)).join(","),
        _ => token.text.into(),
    };
    assert!(
        String::from_iter(plain.iter().map(spelt)) == String::from_iter(folded.iter().map(spelt))
    );
    assert!(folded.len() < plain.len() / 10);
}
