//! Finds the entries in a feed: plain text, a hosts file, CSV, or one of Zeek's intel files.

use crate::entry::{Entries, Entry};
use crate::rows::{Row, Rows, delimiter_of};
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
/// Parts of the names of the types that are no host.
const OTHER_TYPES: [&str; 10] =
    ["url", "uri", "hash", "md5", "sha", "mail", "file", "software", "username", "cve"];
/// The addresses and the names that a hosts file has for its own sake.
const SINKS: [&str; 4] = ["0.0.0.0", "127.0.0.1", "::", "::1"];
const OWN_NAMES: [&str; 2] = ["localhost.localdomain", "0.0.0.0"];
/// Above a header.
const MAX_TITLE_ROWS: usize = 10;
const SHOWN_CHARACTERS: usize = 80;

pub struct Feed {
    pub list: List,
    /// The rows whose type says that they are of something else, such as a file's hash.
    pub skipped: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    #[error("line {line}: {why}")]
    Line { line: usize, why: String },
    #[error("it is empty, as after a failed download; a list with no entries needs a # comment")]
    Empty,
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
        if text.trim_start_matches('\u{feff}').trim().is_empty() {
            return Err(FeedError::Empty);
        }
        let (mut rows, mut entries, mut skipped) = (Rows::new(&text), Entries::default(), 0);
        let (layout, first) = Layout::find(&mut rows, column)?;
        for row in first.map(Ok).into_iter().chain(rows) {
            let row = row?;
            if !row.is_comment {
                skipped += usize::from(!layout.read(&row, &mut entries)?);
            }
            // Ranges can give far more than the file holds. No entry takes under five bytes.
            if entries.prefixes.len() > MAX_BYTES / 5 {
                return Err(FeedError::TooLarge);
            }
        }
        let list = Some(List::new(entries)).filter(|list| list.image().len() <= MAX_BYTES);
        Ok(Self { list: list.ok_or(FeedError::TooLarge)?, skipped })
    }
}

impl Layout {
    /// Reads up to the header, or up to the first row of entries, which it then returns.
    fn find<'a>(
        rows: &mut Rows<'a>,
        wanted: Option<&str>,
    ) -> Result<(Self, Option<Row<'a>>), FeedError> {
        let number = wanted.and_then(|it| it.parse::<usize>().ok()?.checked_sub(1));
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
                && !header.fields.iter().any(|name| name.starts_with(|c: char| c.is_ascii_digit()))
        };
        if let Some(stray) = titles.first().filter(|_| !titles.last().is_some_and(fits)) {
            return Err(entry(stray, stray.text.trim()).err().unwrap_or(FeedError::Empty));
        }
        let header = comments.into_iter().rfind(fits);
        let Some(row) = first else { return Ok((Self::Plain, None)) };
        let named = header.map(|it| Self::of_header(&it, wanted)).transpose()?.flatten();
        let columns = entry_columns(&row);
        let table = |column| Self::Table { column, types: None, header: Vec::new() };
        let layout = match (named, number, wanted, &columns[..]) {
            (_, Some(column), ..) => table(column),
            (.., None, _) if is_of_hosts_file(&row) => Self::Hosts,
            // A comment may be mere prose.
            (Some(named), ..) if named.read(&row, &mut Entries::default()).is_ok() => named,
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
        let found = match wanted {
            Some(name) => among(&[&simplified(name)]),
            None => COLUMNS.into_iter().map(among).find(|it| !it.is_empty()).unwrap_or_default(),
        };
        let is_prose = names.len() > 1 && delimiter_of(row.text).is_none() && wanted.is_none();
        let (types, header) = (among(&TYPE_COLUMNS).first().copied(), row.fields.clone());
        match found[..] {
            _ if is_prose && COLUMNS[1].contains(&names.concat().as_str()) => {
                Ok(Some(Self::Table { column: 0, types, header }))
            }
            [column] if !is_prose => Ok(Some(Self::Table { column, types, header })),
            [_, _, ..] if !is_prose => Err(unclear(row, &found)),
            _ => Ok(None),
        }
    }

    /// Returns false for a row of another type.
    fn read(&self, row: &Row, entries: &mut Entries) -> Result<bool, FeedError> {
        match self {
            Self::Hosts => {
                let has_address = row.fields.len() > 1;
                for name in row.fields.iter().skip(has_address.into()) {
                    if !OWN_NAMES.contains(&name.as_str()) && (name.contains('.') || !has_address) {
                        entries.add(entry(row, name)?);
                    }
                }
            }
            Self::Plain => entries.add(plain_entry(row)?),
            Self::Table { header, .. } if *header == row.fields => {}
            &Self::Table { column, types, .. } => {
                let kind = types.map(|it| simplified(row.field(it))).unwrap_or_default();
                let kind = kind.trim_start_matches("intel");
                let value = entry(row, row.field(column));
                // The name of a file or a user can look like a domain.
                if ["filename", "username", "software"].contains(&kind)
                    || OTHER_TYPES
                        .iter()
                        .any(|it| kind == *it || value.is_err() && kind.contains(it))
                {
                    return Ok(false);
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
        let is_full = row.fields.len() > 1 && entry_columns(row).len() == row.fields.len();
        return if is_full { Err(unclear(row, &[0, 1])) } else { Ok(first) };
    };
    match Entry::read(&format!("{}/{}", row.field(0), row.field(2))) {
        Ok(Entry::Prefix(it)) if row.field(1).parse() == Ok(it.broadcast()) => {
            Ok(Entry::Prefix(it))
        }
        _ => Err(unclear(row, &[0, second])),
    }
}

fn is_of_hosts_file(row: &Row) -> bool {
    let name = row.field(1);
    SINKS.contains(&row.field(0))
        && (name == "localhost" || matches!(Entry::read(name), Ok(Entry::Domain(_))))
}

fn entry(row: &Row, value: &str) -> Result<Entry, FeedError> {
    Entry::read(value).map_err(|why| row.error(format!("{} {why}", shown(value))))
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
