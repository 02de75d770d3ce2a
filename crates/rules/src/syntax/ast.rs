//! The syntax tree.

use seine_model::Direction;

use crate::constant::Constant;
use crate::diagnostics::Span;

#[derive(Clone, Debug)]
pub struct Name {
    pub text: String,
    pub span: Span,
}

#[derive(Default)]
pub struct File {
    pub uses_builtin: bool,
    pub constants: Vec<(Name, Expr)>,
    pub definitions: Vec<Definition>,
    /// The keyword and name of each template, definition and constant, and its whole text.
    pub shared: Vec<(Span, Span)>,
    pub sets: Vec<Set>,
    pub rules: Vec<Rule>,
}

/// `define NAME(PARAMETERS) = VALUE`, or with a block in place of the value.
pub struct Definition {
    pub name: Name,
    pub parameters: Vec<Name>,
    pub meaning: Meaning,
}

pub enum Meaning {
    Value(Expr),
    Block(Vec<Statement>),
}

/// `set RULE.NAME for PREFIXES = VALUE`
pub struct Set {
    pub rule: Name,
    pub name: Name,
    pub prefixes: Option<Expr>,
    pub value: Expr,
}

pub struct Rule {
    pub name: Name,
    pub span: Span,
    pub items: Items,
}

/// What a rule or a template holds.
#[derive(Default)]
pub struct Items {
    /// `title "..."` and the like.
    pub facts: Vec<(Name, Expr)>,
    pub constants: Vec<(Name, Expr)>,
    pub params: Vec<Param>,
    /// Settings that the rule no longer has, each with what to do instead.
    pub retired: Vec<(Name, String)>,
    pub tables: Vec<Table>,
    pub handlers: Vec<Handler>,
}

pub struct Param {
    pub name: Name,
    pub value: Expr,
    /// Whether values for named prefixes go by the server's address, not the client's.
    pub by_server: bool,
}

/// `table NAME[KEY]: KIND<ITEM> within WINDOW`
pub struct Table {
    pub name: Name,
    pub key: Vec<Type>,
    pub kind: Name,
    pub item: Option<Type>,
    pub window: Expr,
    pub keep: Option<Expr>,
    /// An amount and a duration.
    pub forget: Option<(Expr, Expr)>,
}

pub enum Type {
    Named(Name),
    Tuple(Vec<Type>),
}

pub struct Handler {
    /// Each with its span.
    pub triggers: Vec<(Trigger, Span)>,
    pub body: Vec<Statement>,
    /// Through how many templates it has come.
    pub depth: usize,
}

pub enum Trigger {
    Event(Name),
    Alert(Name),
    Pattern { proto: u8, regex: Expr, direction: Direction, ports: Expr },
}

pub enum Statement {
    Let(Name, Expr),
    Assign(Expr, Expr),
    Call(Expr),
    If { condition: Expr, then: Vec<Statement>, otherwise: Vec<Statement> },
    Alert { span: Span, subject: Vec<Expr>, saying: Option<Sentence>, evidence: Vec<(Name, Expr)> },
    Return,
}

/// What an alert says of itself.
pub enum Sentence {
    /// Each value follows a text, and one more text ends it.
    Phrases(Vec<(String, Expr)>, String),
    If(Expr, Box<[Sentence; 2]>),
}

pub struct Expr {
    pub kind: ExprKind,
    pub span: Span,
    /// Of the tree under this node. The parser bounds it, so that recursion is safe.
    pub height: usize,
}

pub enum ExprKind {
    Literal(Constant),
    Name(Name),
    List(Vec<Expr>),
    Tuple(Vec<Expr>),
    /// `table[key]`
    Entry(Name, Vec<Expr>),
    /// `function(arguments)`
    Call(Name, Vec<Expr>),
    /// `receiver.name`, or `receiver.name(arguments)`
    Member(Box<Expr>, Name, Vec<Expr>),
    Not(Box<Expr>),
    Negative(Box<Expr>),
    Binary(Operator, Box<[Expr; 2]>),
    /// The condition, then the two values.
    If(Box<[Expr; 3]>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Or,
    And,
    Equal,
    NotEqual,
    Less,
    AtMost,
    Greater,
    AtLeast,
    In,
    BitOr,
    BitAnd,
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}
