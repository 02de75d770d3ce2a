//! Finds the entries in a feed: plain text, a hosts file, CSV, or one of Zeek's intel files.

use ipnet::IpNet;

use crate::damage::Signs;
use crate::entry::{Entries, Entry, spelt};
use crate::rows::{Row, Rows, delimiter_of, has_comment};
use crate::{List, MAX_BYTES};

/// What headers call the column of entries, with letters and digits only. The surer group is first.
const COLUMNS: [&[&str]; 2] = [
    &["indicator", "ioc", "iocvalue", "observable", "entry"],
    &[
        "value",
        "ip",
        "ipaddress",
        "ipv4",
        "ipv6",
        "dstip",
        "address",
        "prefix",
        "cidr",
        "network",
        "subnet",
        "domain",
        "domainname",
        "hostname",
        "host",
        "fqdn",
    ],
];
const TYPE_COLUMNS: [&str; 3] = ["indicatortype", "ioctype", "type"];
const MASK_COLUMNS: [&str; 9] = [
    "mask",
    "netmask",
    "subnetmask",
    "masklen",
    "masklength",
    "maskbits",
    "prefixlen",
    "prefixlength",
    "prefixbits",
];
const END_COLUMNS: [&str; 4] = ["endip", "ipend", "endaddress", "rangeend"];
/// These may also be a date or an amount, so they count only straight behind the entries.
const VAGUE_COLUMNS: [&str; 2] = ["end", "bits"];
/// Types whose values are no host even if they look like one.
const LOOKALIKE_TYPES: [&str; 8] =
    ["url", "uri", "mail", "file", "filename", "filepath", "software", "username"];
/// Words in the names of the types that are no host. Digits do not count.
const OTHER_TYPES: [&str; 16] = [
    "url",
    "uri",
    "link",
    "hash",
    "filehash",
    "md",
    "sha",
    "mail",
    "email",
    "emailaddress",
    "file",
    "filename",
    "filepath",
    "software",
    "username",
    "cve",
];
/// The addresses and the names that a hosts file has for its own sake.
const SINKS: [&str; 4] = ["0.0.0.0", "127.0.0.1", "::", "::1"];
const OWN_NAMES: [&str; 2] = ["localhost.localdomain", "0.0.0.0"];
/// Above a header.
const MAX_TITLE_ROWS: usize = 10;
const SHOWN_CHARACTERS: usize = 80;
const SPARES: &str = "it spares that entry, and a list has no exceptions; delete the line";

pub struct Feed {
    pub list: List,
    /// The rows whose type says that they are of something else, such as a file's hash.
    pub skipped: usize,
    pub(crate) signs: Signs,
}

#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    #[error("line {line}: {why}")]
    Line { line: usize, why: String },
    #[error("it is empty, as after a failed download; a list with no entries needs a # comment")]
    Empty,
    #[error(
        "none of its {0} rows is of an address or a domain; a list with no entries needs a file of # comments"
    )]
    AllSkipped(usize),
    #[error(
        "its last line breaks off, as after a failed download; if the file is whole, end that line"
    )]
    Cut,
    #[error(
        "its only entry is part of a sentence, as in a server's error; if it is meant, put it first and a # after it"
    )]
    Sentence,
    #[error("it is not text in UTF-8; unpack it, or save it as UTF-8")]
    NotText,
    #[error("no header names a column {0:?}")]
    NoColumn(String),
    #[error("its entries take over {} MiB", MAX_BYTES >> 20)]
    TooLarge,
}

enum Layout {
    Hosts,
    /// Each row is an entry, and perhaps remarks.
    Plain,
    Table {
        column: usize,
        types: Option<usize>,
        extents: Option<usize>,
        header: Vec<String>,
    },
}

impl Feed {
    /// `column` is a name in the header, or a number from 1.
    pub fn read(file: &[u8], column: Option<&str>) -> Result<Self, FeedError> {
        if file.contains(&0) {
            return Err(FeedError::NotText);
        }
        // Entries are ASCII, so the encoding of remarks does not matter.
        let text = String::from_utf8_lossy(file);
        let (mut rows, mut entries, mut skipped) = (Rows::new(&text), Entries::default(), 0);
        let (layout, first) = Layout::find(&mut rows, column)?;
        let (mut signs, mut fewest_fields, mut has_footer) = (Signs::default(), None, false);
        signs.open_end = (!text.ends_with(['\n', '\r'])).then(String::new);
        let is_amid_words = first.as_ref().is_some_and(|row| {
            matches!(layout, Layout::Table { column: 1.., .. }) && delimiter_of(row.text).is_none()
        });
        let has_prose = first.as_ref().is_some_and(|row| {
            let words = row.fields.iter().flat_map(|field| field.split_whitespace());
            let words = words.map(|word| word.trim_end_matches(['.', ',', ':', '!']));
            words.filter(|word| word.chars().all(char::is_alphabetic)).count() > 1
        });
        for row in first.map(Ok).into_iter().chain(rows) {
            let row = row?;
            if row.is_comment {
                has_footer = true;
                continue;
            }
            skipped += usize::from(!layout.read(&row, &mut entries)?);
            if row.is_open {
                signs.open_end = Some(layout.last_entry(&row, fewest_fields, &entries)?);
            }
            fewest_fields = Some(row.fields.len().min(fewest_fields.unwrap_or(usize::MAX)));
            // Ranges can give far more than the file holds. No entry takes under five bytes.
            if entries.prefixes.len() > MAX_BYTES / 5 {
                return Err(FeedError::TooLarge);
            }
        }
        let list = Some(List::new(entries)).filter(|list| list.image().len() <= MAX_BYTES);
        let list = list.ok_or(FeedError::TooLarge)?;
        match list.entry_count() {
            0 if skipped > 0 => return Err(FeedError::AllSkipped(skipped)),
            0 if !has_comment(&text) => return Err(FeedError::Empty),
            // A comment behind the header is a footer.
            0 if matches!(layout, Layout::Table { .. }) && has_footer => signs.open_end = None,
            1 if column.is_none() && is_amid_words => return Err(FeedError::Sentence),
            1 => signs.is_sentence = has_prose && !has_comment(&text),
            _ => {}
        }
        Ok(Self { list, skipped, signs })
    }
}

impl Layout {
    /// Of a row with no line end. Fails if the file itself shows that the row went on.
    fn last_entry(
        &self,
        row: &Row,
        fewest_fields: Option<usize>,
        all: &Entries,
    ) -> Result<String, FeedError> {
        let mut last = Entries::default();
        self.read(row, &mut last)?;
        let usual_fields = match self {
            Self::Table { header, .. } => fewest_fields.unwrap_or(header.len()),
            Self::Hosts => fewest_fields.unwrap_or(0).min(2),
            Self::Plain => 0,
        };
        let lacks_digit = |it: &IpNet| {
            let (bits, most) = (it.prefix_len(), it.max_prefix_len());
            let others = all.prefixes.iter().rev().skip(1).filter(|it| it.max_prefix_len() == most);
            let shortest = others.map(IpNet::prefix_len).min().unwrap_or(most);
            (1..=most / 10).contains(&bits) && (bits.max(9) + 1..most).contains(&shortest)
        };
        let ends_in = |it: &IpNet| row.text.ends_with(&format!("/{}", it.prefix_len()));
        // Short prefixes that lists of private and reserved addresses end with.
        let is_reserved =
            |it: &IpNet| ["224.", "f"].iter().any(|start| spelt(it).starts_with(start));
        if row.fields.len() < usual_fields
            || last.prefixes.iter().any(|it| lacks_digit(it) && ends_in(it) && !is_reserved(it))
        {
            return Err(FeedError::Cut);
        }
        Ok(last.domains.pop().or(last.prefixes.last().map(spelt)).unwrap_or_default())
    }

    /// Reads up to the header, or up to the first row of entries, which it then returns.
    fn find<'a>(
        rows: &mut Rows<'a>,
        wanted: Option<&str>,
    ) -> Result<(Self, Option<Row<'a>>), FeedError> {
        let number = column_number(wanted);
        let (mut titles, mut comments) = (Vec::<Row>::new(), Vec::new());
        let first = loop {
            let Some(mut row) = rows.next().transpose()? else { break None };
            let is_zeeks = row.text.starts_with("#fields\t");
            row.fields.drain(..usize::from(is_zeeks));
            if row.is_comment && !is_zeeks || row.text.starts_with("[Adblock") {
                comments.push(row);
            } else if !entry_columns(&row).is_empty() && !row.is_comment {
                break Some(row);
            } else if let Some(table) = Self::of_header(&row, wanted)? {
                (rows.delimiter, rows.has_quotes) = (delimiter_of(row.text), !is_zeeks);
                return Ok((table, None));
            } else if titles.len() == MAX_TITLE_ROWS {
                break None;
            } else {
                titles.push(row);
            }
        };
        // A header of unknown words is told by its shape.
        let fits = |header: &Row| {
            first.as_ref().is_some_and(|it| it.fields.len().max(2) == header.fields.len())
                && !header.fields.iter().any(|name| {
                    name.starts_with(|c: char| c.is_ascii_digit()) || name.contains("://")
                })
                && (header.is_comment
                    || !first
                        .iter()
                        .flat_map(entry_columns)
                        .any(|nth| is_dotted(header.field(nth))))
        };
        if let Some(stray) = titles.first().filter(|_| !titles.last().is_some_and(fits)) {
            return Err(entry(stray, stray.text.trim()).err().unwrap_or(FeedError::Empty));
        }
        let header = comments.into_iter().rfind(fits);
        let Some(row) = first else { return Ok((Self::Plain, None)) };
        let named = header.map(|it| Self::of_header(&it, wanted)).transpose()?.flatten();
        let columns = entry_columns(&row);
        let table = |column| Self::Table { column, types: None, extents: None, header: Vec::new() };
        let layout = match (named, number, wanted, &columns[..]) {
            (.., None, _) if is_of_hosts_file(&row) => Self::Hosts,
            // A comment may be mere prose.
            (Some(named), ..) if named.read(&row, &mut Entries::default()).is_ok() => named,
            (_, Some(column), ..) => table(column),
            (_, _, Some(name), _) => return Err(FeedError::NoColumn(name.into())),
            (.., [0, ..]) => Self::Plain,
            (.., &[only]) => table(only),
            _ => return Err(unclear(&row, &columns)),
        };
        if let Self::Table { column: 1.., .. } = layout {
            rows.delimiter = delimiter_of(row.text);
        }
        Ok((layout, Some(row)))
    }

    fn of_header(row: &Row, wanted: Option<&str>) -> Result<Option<Self>, FeedError> {
        let names = Vec::from_iter(row.fields.iter().map(|it| simplified(it)));
        let among = |known: &[&str]| {
            Vec::from_iter((0..names.len()).filter(|&nth| known.contains(&names[nth].as_str())))
        };
        let (types, header) = (among(&TYPE_COLUMNS).first().copied(), row.fields.clone());
        let extents = among(&MASK_COLUMNS).into_iter().chain(among(&END_COLUMNS)).next();
        let has_delimiter = delimiter_of(row.text).is_some();
        let found = match (column_number(wanted), wanted) {
            (Some(column), _) if has_delimiter && types.or(extents).is_some() => vec![column],
            (_, Some(name)) => among(&[&simplified(name)]),
            _ => COLUMNS.into_iter().map(among).find(|it| !it.is_empty()).unwrap_or_default(),
        };
        let is_prose = names.len() > 1 && !has_delimiter && wanted.is_none();
        match found[..] {
            _ if is_prose && COLUMNS[1].contains(&names.concat().as_str()) => {
                Ok(Some(Self::Table { column: 0, types, extents: None, header }))
            }
            [column] if !is_prose => {
                let vague = among(&VAGUE_COLUMNS).into_iter().find(|nth| *nth == column + 1);
                Ok(Some(Self::Table { column, types, extents: extents.or(vague), header }))
            }
            [_, _, ..] if !is_prose => Err(unclear(row, &found)),
            _ => Ok(None),
        }
    }

    /// Returns false for a row of another type.
    fn read(&self, row: &Row, entries: &mut Entries) -> Result<bool, FeedError> {
        match self {
            Self::Hosts => {
                let first_name = row.words().nth(1);
                let has_address = first_name.is_some();
                if first_name.is_some_and(|it| !it.contains('.')) && !is_own_address(row.field(0)) {
                    return Err(row.error("in a hosts file, an address is followed by a domain"));
                }
                for name in row.words().skip(has_address.into()) {
                    if !OWN_NAMES.contains(&name) && (name.contains('.') || !has_address) {
                        entries.add(entry(row, name)?);
                    }
                }
            }
            Self::Plain => entries.add(plain_entry(row)?),
            Self::Table { header, .. } if *header == row.fields => {}
            &Self::Table { column, types, extents, ref header } => {
                let [kind, extent] = [types, extents].map(|it| it.map_or("", |it| row.field(it)));
                let name = extents.map(|it| simplified(&header[it])).unwrap_or_default();
                let value = extended_entry(row, row.field(column), &name, extent);
                if LOOKALIKE_TYPES.contains(&simplified(kind).trim_start_matches("intel"))
                    || value.is_err() && names_other_type(kind)
                {
                    return Ok(false);
                }
                if header.iter().zip(&row.fields).any(|it| it.0 == "meta.whitelist" && it.1 == "T")
                {
                    return Err(row.error(SPARES));
                }
                entries.add(value?);
            }
        }
        Ok(true)
    }
}

/// A second address could be an entry, a range's end or a remark, unless a prefix's length follows
/// that bears the range out.
fn plain_entry(row: &Row) -> Result<Entry, FeedError> {
    let first = entry(row, row.field(0))?;
    let is_address = |nth: &usize| matches!(Entry::read(row.field(*nth)), Ok(Entry::Prefix(_)));
    let Some(second) = (1..row.fields.len()).find(is_address) else {
        let remarks = || row.fields[1..].iter().flat_map(|field| field.split_whitespace());
        if remarks().any(|word| word.eq_ignore_ascii_case("rpz-passthru.")) {
            return Err(row.error(SPARES));
        } else if row.field(1).strip_prefix('/').is_some_and(|it| it.parse::<u8>().is_ok()) {
            return extended_entry(row, row.field(0), "mask", row.field(1));
        }
        // Several tabs only align, but commas around nothing show a column of remarks.
        let has_blank = !row.text.contains('\t') && row.fields.iter().any(String::is_empty);
        return match (1..row.fields.len()).find(|nth| !row.field(*nth).is_empty()) {
            Some(next) if !has_blank && remarks().all(|word| Entry::read(word).is_ok()) => {
                Err(unclear(row, &[0, next]))
            }
            _ => Ok(first),
        };
    };
    match Entry::read(&format!("{}/{}", row.field(0), row.field(2))) {
        Ok(Entry::Prefix(it)) if row.field(1).parse() == Ok(it.broadcast()) && it == it.trunc() => {
            Ok(Entry::Prefix(it))
        }
        _ => Err(unclear(row, &[0, second])),
    }
}

/// As a bad entry is, but no column's name.
fn is_dotted(field: &str) -> bool {
    field.split_whitespace().any(|word| word.trim_end_matches('.').contains('.'))
}

/// One that a hosts file has beside a bare name, such as `broadcasthost`.
fn is_own_address(text: &str) -> bool {
    match text.parse::<std::net::Ipv4Addr>() {
        Ok(it) => it.is_loopback() || it.is_unspecified() || it.is_broadcast() || it.is_private(),
        Err(_) => text.contains(':') && text.starts_with([':', 'f', 'F']),
    }
}

fn is_of_hosts_file(row: &Row) -> bool {
    let name = row.words().nth(1).unwrap_or_default();
    row.words().next().is_some_and(|address| SINKS.contains(&address))
        && (name == "localhost" || matches!(Entry::read(name), Ok(Entry::Domain(_))))
}

fn names_other_type(kind: &str) -> bool {
    let words = || kind.split(|c: char| !c.is_ascii_alphabetic());
    let is_one_word = |a: &u8, b: &u8| a.is_ascii_uppercase() || b.is_ascii_lowercase();
    let parts = words().flat_map(|word| word.as_bytes().chunk_by(is_one_word));
    words().chain(parts.flat_map(str::from_utf8)).any(is_other_type)
}

fn is_other_type(word: &str) -> bool {
    let word = word.to_lowercase();
    let word = word.trim_end_matches(|c: char| c.is_ascii_digit());
    OTHER_TYPES.iter().any(|it| word == *it || word.strip_suffix('s') == Some(it))
        || ["hash", "hashmd", "hashsha", "url"].iter().any(|end| word.ends_with(end))
}

fn entry(row: &Row, value: &str) -> Result<Entry, FeedError> {
    let why = match Entry::read(value) {
        // It may be a URL with a number for its path, or have lost a digit.
        Ok(Entry::Prefix(it)) if it != it.trunc() => {
            &format!("does not begin its prefix; write {} or {}", it.addr(), it.trunc())
        }
        Ok(entry) => return Ok(entry),
        Err(why) => why,
    };
    Err(row.error(format!("{} {why}", shown(value))))
}

/// `extent` is a mask, a length or a last address, in the column that the header calls `name`.
fn extended_entry(row: &Row, value: &str, name: &str, extent: &str) -> Result<Entry, FeedError> {
    let is_address = |text: &str| text.parse::<std::net::IpAddr>().is_ok();
    let is_amount = name == "bits" && !extent.parse().is_ok_and(|bits: u8| bits <= 128);
    if extent.is_empty() || is_amount || !is_address(value) {
        return entry(row, value);
    } else if name.contains("end") {
        // An end may also be a date.
        let range = format!("{value}-{extent}");
        return entry(row, if is_address(extent) { &range } else { value });
    }
    let bits = extent.parse().ok().and_then(|mask| ipnet::ip_mask_to_prefix(mask).ok());
    let bits = bits.map_or(extent.trim_start_matches('/').into(), |bits| bits.to_string());
    let masked = format!("{value}/{bits}");
    // An inventory gives each host the mask of its network.
    let is_host = masked.parse::<IpNet>().is_ok_and(|it| it != it.trunc());
    entry(row, if is_host { value } else { &masked })
}

/// From 0.
fn column_number(wanted: Option<&str>) -> Option<usize> {
    wanted?.parse::<usize>().ok()?.checked_sub(1)
}

fn entry_columns(row: &Row) -> Vec<usize> {
    (0..row.fields.len()).filter(|&nth| Entry::read(row.field(nth)).is_ok()).collect()
}

fn unclear(row: &Row, columns: &[usize]) -> FeedError {
    let [one, other] = [0, 1].map(|nth| shown(row.field(columns[nth])));
    row.error(format!(
        "the entry could be {one} or {other}; put each entry on its own line, or choose a column"
    ))
}

fn simplified(name: &str) -> String {
    name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

fn shown(value: &str) -> String {
    format!("{:?}", String::from_iter(value.chars().take(SHOWN_CHARACTERS)))
}
