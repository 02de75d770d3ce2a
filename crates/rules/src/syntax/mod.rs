//! From text to a syntax tree.

pub mod ast;
mod expressions;
mod items;
pub mod lexer;
mod parser;
mod sentences;
mod templates;

use crate::diagnostics::{Checked, Sources, Span};

/// Parses the file that `whole` spans, up to its first error.
pub fn parse(sources: &Sources, whole: Span) -> Checked<ast::File> {
    parser::Parser::new(sources.text(whole), whole)?.file()
}
