//! Compile errors, and their rendering against the source text.

use std::fmt;

use annotate_snippets::{AnnotationKind, Group, Level, Renderer, Snippet};

use crate::Line;

/// More errors than this are only counted.
const MAX_ERRORS_SHOWN: usize = 20;

/// The name of a source that is one setting.
pub const FLAG: &str = "--set";

/// A range of bytes in one of the [`Sources`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub file: usize,
    pub start: usize,
    pub end: usize,
}

impl Span {
    pub fn to(self, last: Self) -> Self {
        Self { end: last.end, ..self }
    }
}

pub type Checked<T> = Result<T, Error>;

#[derive(Clone, Debug, PartialEq)]
pub struct Error {
    message: String,
    /// The first is the place of the error, and the others are context.
    labels: Vec<(Span, String)>,
    help: Option<String>,
}

impl Error {
    pub fn new(span: Span, message: impl Into<String>) -> Self {
        Self { message: message.into(), labels: vec![(span, String::new())], help: None }
    }

    /// An error for a name that is not among the `known` ones, which suggests the nearest.
    pub fn unknown<'a>(
        span: Span,
        what: &str,
        name: &str,
        known: impl IntoIterator<Item = &'a str>,
    ) -> Self {
        const MAX_LISTED: usize = 24;
        let known: Vec<&str> = known.into_iter().collect();
        let error = Self::new(span, format!("unknown {what} `{name}`"));
        let distances = known.iter().map(|known| (strsim::osa_distance(name, known), known));
        match distances.min() {
            Some((distance, nearest)) if distance <= name.len().div_ceil(3) => {
                error.help(format!("did you mean `{nearest}`?"))
            }
            Some(_) if known.len() <= MAX_LISTED => {
                error.help(format!("expected one of `{}`", known.join("`, `")))
            }
            _ => error,
        }
    }

    pub fn twice(what: &str, name: &str, first: Span, second: Span) -> Self {
        Self::new(second, format!("{what} `{name}` is declared twice")).also(first, "first here")
    }

    pub fn label(mut self, label: impl Into<String>) -> Self {
        self.labels[0].1 = label.into();
        self
    }

    pub fn also(mut self, span: Span, label: impl Into<String>) -> Self {
        self.labels.push((span, label.into()));
        self
    }

    pub fn help(mut self, help: impl Into<String>) -> Self {
        self.help = Some(help.into());
        self
    }
}

/// Every text that spans point into: the rule files, then each `--set`.
#[derive(Clone, Debug, Default)]
pub struct Sources(Vec<Source>);

#[derive(Clone, Debug)]
struct Source {
    name: String,
    text: String,
    line_starts: Vec<usize>,
    /// The number that a report gives its first line.
    first_line: usize,
}

impl Sources {
    /// Returns the span of the whole text.
    pub fn add(&mut self, name: &str, text: &str) -> Span {
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        let breaks = text.match_indices('\n').map(|(at, _)| at + 1);
        let line_starts = std::iter::once(0).chain(breaks).collect();
        let span = Span { file: self.0.len(), start: 0, end: text.len() };
        self.0.push(Source { name: name.to_owned(), text, line_starts, first_line: 1 });
        span
    }

    pub fn text(&self, span: Span) -> &str {
        &self.0[span.file].text[span.start..span.end]
    }

    /// The text of the comment that ends on the line before `span`, with its lines joined.
    pub fn comment_above(&self, span: Span) -> String {
        let before = self.0[span.file].text[..span.start].split('\n').rev().skip(1);
        let mut lines = Vec::from_iter(before.map_while(|line| line.trim().strip_prefix('#')));
        lines.reverse();
        let paragraphs = lines.split(|line| line.is_empty());
        let joined =
            |lines: &[&str]| Vec::from_iter(lines.iter().map(|line| line.trim())).join(" ");
        Vec::from_iter(paragraphs.map(joined)).join("\n\n")
    }

    /// The line on which `span` starts.
    pub fn line(&self, span: Span, note: impl Into<String>) -> Line {
        let source = &self.0[span.file];
        let line = source.line_starts.partition_point(|&start| start <= span.start);
        let text = source.text[source.line_starts[line - 1]..].lines().next().unwrap_or_default();
        Line {
            file: source.name.clone(),
            line: line as u32,
            text: text.trim().to_owned(),
            note: note.into(),
        }
    }
}

/// Why a rule set does not compile. It displays as a compiler's report, with the lines at fault.
#[derive(Clone)]
pub struct Diagnostics {
    sources: Sources,
    errors: Vec<Error>,
}

impl Diagnostics {
    pub(crate) fn new(sources: Sources, errors: Vec<Error>) -> Self {
        Self { sources, errors }
    }

    /// Shows each `RULE.NAME=VALUE` that came from a file under that file's name and line.
    pub fn placed(mut self, place_of: impl Fn(&str) -> Option<(String, usize)>) -> Self {
        for source in self.sources.0.iter_mut().filter(|source| source.name == FLAG) {
            if let Some(place) = place_of(&source.text) {
                (source.name, source.first_line) = place;
            }
        }
        self
    }

    /// The report, with a terminal's colours.
    pub fn colored(&self) -> String {
        self.render(&Renderer::styled())
    }

    fn render(&self, renderer: &Renderer) -> String {
        let shown = self.errors.iter().take(MAX_ERRORS_SHOWN);
        let mut reports: Vec<String> =
            shown.map(|error| renderer.render(&[self.group(error)])).collect();
        if self.errors.len() > MAX_ERRORS_SHOWN {
            reports.push(format!("and {} more errors", self.errors.len() - MAX_ERRORS_SHOWN));
        }
        reports.join("\n\n")
    }

    fn group<'a>(&'a self, error: &'a Error) -> Group<'a> {
        let mut group = Group::with_title(Level::ERROR.primary_title(&error.message));
        let mut kind = AnnotationKind::Primary;
        for labels in error.labels.chunk_by(|a, b| a.0.file == b.0.file) {
            let source = &self.sources.0[labels[0].0.file];
            let mut snippet =
                Snippet::source(&source.text).path(&source.name).line_start(source.first_line);
            for (span, label) in labels {
                let label = Some(label).filter(|label| !label.is_empty());
                snippet = snippet.annotation(kind.span(span.start..span.end).label(label));
                kind = AnnotationKind::Context;
            }
            group = group.element(snippet);
        }
        group.elements(error.help.iter().map(|help| Level::HELP.message(help)))
    }
}

impl fmt::Display for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.render(&Renderer::plain()))
    }
}

impl fmt::Debug for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\n{self}")
    }
}

impl std::error::Error for Diagnostics {}
