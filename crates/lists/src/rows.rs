//! A feed's text as rows of fields.

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use crate::FeedError;
use crate::entry::Entry;

const COMMENTS: [&str; 4] = ["#", ";", "!", "//"];
/// Adblock puts these straight after a site that it only restyles.
const STYLES: [&str; 5] = ["##", "#@", "#?", "#$", "#%"];
const DELIMITERS: [char; 4] = ['\t', ',', ';', '|'];
/// A field in quotes may go on for so many lines. Beyond that, its closing quote is missing.
const MAX_ROW_LINES: usize = 100;

pub struct Row<'a> {
    /// From 1.
    pub line: usize,
    /// Of its first line.
    pub text: &'a str,
    /// Many feeds have their header in one.
    pub is_comment: bool,
    pub fields: Vec<String>,
    /// The file ends in it, with no line end.
    pub is_open: bool,
}

impl Row<'_> {
    pub fn field(&self, nth: usize) -> &str {
        self.fields.get(nth).map_or("", String::as_str)
    }

    /// Its fields that are not empty. One that begins with a host gives its aliases too, but a remark stays whole.
    pub fn words(&self) -> impl Iterator<Item = &str> {
        let is_host = |word: &str| word == "localhost" || Entry::read(word).is_ok();
        let words = self.fields.iter().flat_map(move |field| {
            let is_list = field.split_once(' ').is_some_and(|(first, _)| is_host(first));
            field.split(move |c| is_list && c == ' ')
        });
        words.filter(|word| !word.is_empty())
    }

    pub fn error(&self, why: impl Into<String>) -> FeedError {
        FeedError::Line { line: self.line, why: why.into() }
    }
}

/// Leaves out the empty ones.
pub struct Rows<'a> {
    rest: &'a str,
    line: usize,
    is_open: bool,
    /// Once it is set, every row is parted by it. Until then each goes by its own first.
    pub delimiter: Option<usize>,
    pub has_quotes: bool,
    readers: [Reader; DELIMITERS.len()],
}

/// Which of the delimiters comes first outside quotes.
pub fn delimiter_of(line: &str) -> Option<usize> {
    let mut unquoted = line.trim_start_matches("||").split('"').step_by(2).flat_map(str::chars);
    unquoted.find_map(|c| DELIMITERS.iter().position(|it| *it == c))
}

/// Whether somebody wrote a comment. A row of bare semicolons is a spreadsheet's empty one.
pub fn has_comment(text: &str) -> bool {
    let lines = text.split(['\n', '\r']).map(|it| it.trim_start_matches('\u{feff}').trim());
    let mut written = lines.filter(|line| !line.trim_matches(';').is_empty());
    written.any(|line| COMMENTS.iter().any(|mark| line.starts_with(mark)))
}

impl<'a> Rows<'a> {
    pub fn new(text: &'a str) -> Self {
        let readers = DELIMITERS.map(|it| ReaderBuilder::new().delimiter(it as u8).build());
        Self { rest: text, line: 0, is_open: false, delimiter: None, has_quotes: true, readers }
    }

    fn next_line(&mut self) -> Option<&'a str> {
        let rest = Some(self.rest).filter(|rest| !rest.is_empty())?;
        let end = memchr::memchr2(b'\n', b'\r', rest.as_bytes()).unwrap_or(rest.len());
        let (line, rest) = rest.split_at(end);
        self.rest = rest.strip_prefix("\r\n").or(rest.get(1..)).unwrap_or_default();
        (self.line, self.is_open) = (self.line + 1, rest.is_empty());
        Some(line.trim_start_matches('\u{feff}'))
    }

    /// `None` if a quote is not closed within so many lines.
    fn split(&mut self, mut line: &'a str, most_lines: usize) -> Option<Vec<String>> {
        if self.delimiter.is_none() && only_restyles(line) {
            return Some(vec![line.into()]);
        } else if self.delimiter.is_none() {
            line = without_comment(line);
        }
        if !line.contains('"') || !self.has_quotes {
            return Some(match self.delimiter {
                Some(nth) => line.split(DELIMITERS[nth]).map(|it| it.trim().into()).collect(),
                None => words(line),
            });
        }
        let nth = self.delimiter.or(delimiter_of(line)).unwrap_or_default();
        let (mut fields, mut field, mut buffer) = (Vec::new(), Vec::new(), [0; 256]);
        self.readers[nth].reset();
        for is_last in (1..=most_lines).map(|count| count == most_lines) {
            for mut input in [line.as_bytes(), b"\n"] {
                while !input.is_empty() {
                    let (result, read, written) = self.readers[nth].read_field(input, &mut buffer);
                    input = &input[read..];
                    field.extend(&buffer[..written]);
                    let ReadFieldResult::Field { record_end } = result else { continue };
                    fields.push(String::from_utf8_lossy(&std::mem::take(&mut field)).trim().into());
                    if record_end {
                        return Some(fields);
                    }
                    // A quote after `, ` still opens its field.
                    input = &input[input.iter().take_while(|byte| **byte == b' ').count()..];
                }
            }
            line = if is_last { None } else { self.next_line() }?;
            // A quote with text behind it opens a later row's field, and closes nothing.
            let unescaped = line.replace("\"\"", "");
            let behind = unescaped.split_once('"').map_or("", |it| it.1.trim_start_matches(' '));
            (behind.is_empty() || behind.starts_with(DELIMITERS[nth])).then_some(())?;
        }
        None
    }
}

fn without_comment(line: &str) -> &str {
    let unquoted = line.split('"').next().unwrap_or_default();
    let ends = ["#", " ;", "\t;", " //"].iter().filter_map(|mark| unquoted.find(mark));
    line[..ends.min().unwrap_or(line.len())].trim()
}

fn only_restyles(line: &str) -> bool {
    let (sites, rest) = line.split_at(line.find(['#', ' ', '\t']).unwrap_or(0));
    sites.ends_with(|c: char| c.is_alphabetic() || c == '*')
        && STYLES.iter().any(|it| rest.starts_with(it))
}

/// The fields of a line that no header describes.
fn words(line: &str) -> Vec<String> {
    let has_remark = |nth: usize| {
        line.split_once(' ').is_some_and(|(first, rest)| {
            rest.trim_start().starts_with(char::is_alphabetic)
                && matches!(Entry::read(first), Ok(Entry::Prefix(_)))
        }) && line.split(DELIMITERS[nth]).all(|field| Entry::read(field.trim()).is_err())
    };
    match delimiter_of(line) {
        Some(nth) if has_remark(nth) => {
            line.split(DELIMITERS[nth]).flat_map(str::split_whitespace).map(String::from).collect()
        }
        Some(nth) => line.split(DELIMITERS[nth]).map(|it| it.trim().into()).collect(),
        None if line.contains(" - ") && Entry::read(line).is_ok() => vec![line.into()],
        None => line.split_whitespace().map(String::from).collect(),
    }
}

impl<'a> Iterator for Rows<'a> {
    type Item = Result<Row<'a>, FeedError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let text = self.next_line()?;
            let is_delimiter =
                |mark: &str| self.delimiter.is_some_and(|it| mark.contains(DELIMITERS[it]));
            let mut marks = COMMENTS.into_iter().filter(|mark| !is_delimiter(mark));
            let comment = marks.find_map(|mark| text.trim_start().strip_prefix(mark));
            let mut row = Row {
                line: self.line,
                text,
                is_comment: comment.is_some(),
                fields: Vec::new(),
                is_open: false,
            };
            row.fields = match comment {
                Some(comment) => self.split(comment.trim_start(), 1).unwrap_or_default(),
                None => match self.split(text.trim_start_matches(' '), MAX_ROW_LINES) {
                    Some(fields) => fields,
                    None => return Some(Err(row.error("a quote is not closed"))),
                },
            };
            row.is_open = self.is_open;
            if row.fields.iter().any(|field| !field.is_empty()) {
                return Some(Ok(row));
            }
        }
    }
}
