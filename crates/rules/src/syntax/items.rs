//! The grammar of files, rules and statements.

use seine_model::{Direction, proto};

use super::ast::{
    Definition, Expr, ExprKind, File, Handler, Items, Meaning, Name, Param, Rule, Set, Statement,
    Table, Trigger, Type,
};
use super::lexer::Kind;
use super::parser::Parser;
use crate::constant::Constant;
use crate::diagnostics::{Checked, Error, Span};

const FACTS: [&str; 6] = ["title", "id", "revision", "category", "severity", "technique"];

impl Parser<'_> {
    pub fn file(mut self) -> Checked<File> {
        let mut file = File::default();
        while self.peek().kind != Kind::End {
            let start = self.peek().span;
            let mut shared = None;
            if self.eat("rule") {
                let name = self.name("a rule's name")?;
                let items = self.items(&name, &mut Vec::new())?;
                file.rules.push(Rule { name, span: self.since(start), items });
            } else if self.eat("template") {
                shared = Some(self.peek().span);
                self.template()?;
            } else if self.eat("define") {
                shared = Some(self.peek().span);
                file.definitions.push(self.definition()?);
            } else if self.eat("const") {
                shared = Some(self.peek().span);
                file.constants.push(self.binding()?);
            } else if self.eat("set") {
                file.sets.push(self.set()?);
            } else if self.eat("disable") {
                let rule = self.name("a rule's name")?;
                let name = Name { text: "enabled".into(), span: start };
                let no = ExprKind::Literal(Constant::Bool(false));
                let value = Expr { kind: no, span: start, height: 1 };
                file.sets.push(Set { rule, name, prefixes: None, value });
            } else if self.eat("use") {
                self.expect("builtin")?;
                file.uses_builtin = true;
            } else {
                let words = ["rule", "template", "define", "const", "set", "disable", "use"];
                return Err(self.none_of("keyword", &words));
            }
            file.shared.extend(shared.map(|name| (start.to(name), self.since(start))));
        }
        Ok(file)
    }

    fn binding(&mut self) -> Checked<(Name, Expr)> {
        let name = self.name("a name")?;
        self.expect("=")?;
        Ok((name, self.expression()?))
    }

    fn set(&mut self) -> Checked<Set> {
        let rule = self.name("a rule's name")?;
        self.expect(".")?;
        let name = self.name("a setting's name")?;
        let prefixes = self.eat("for").then(|| self.expression()).transpose()?;
        self.expect("=")?;
        Ok(Set { rule, name, prefixes, value: self.expression()? })
    }

    fn definition(&mut self) -> Checked<Definition> {
        let name = self.name("a name")?;
        let parameter = |parser: &mut Self| parser.name("a parameter's name");
        let parameters = if self.eat("(") { self.list(")", parameter)? } else { Vec::new() };
        let meaning = match self.eat("=") {
            true => Meaning::Value(self.expression()?),
            false => Meaning::Block(self.block()?),
        };
        Ok(Definition { name, parameters, meaning })
    }

    /// The braces of a rule or a template. `used` gathers the templates that go into it.
    pub(super) fn items(&mut self, owner: &Name, used: &mut Vec<Name>) -> Checked<Items> {
        self.expect("{")?;
        let (mut own, mut inherited) = (Items::default(), Items::default());
        while !self.eat("}") {
            if self.eat("on") {
                own.handlers.push(self.handler()?);
            } else if self.eat("table") {
                own.tables.push(self.table()?);
            } else if self.eat("const") {
                own.constants.push(self.binding()?);
            } else if self.eat("param") {
                let (name, value) = self.binding()?;
                let by_server = self.eat("by") && self.side()? == Direction::FromServer;
                own.params.push(Param { name, value, by_server });
            } else if self.eat("retired") {
                own.retired.extend(self.retired()?);
            } else if self.eat("use") {
                inherited.extend(self.template_items(used)?);
            } else if FACTS.contains(&self.peek().text) {
                own.facts.push((self.name("a name")?, self.expression()?));
            } else if self.peek().kind == Kind::End || self.peek().text == "rule" {
                return Err(self.expected("`}`").also(owner.span, "this rule is not closed"));
            } else {
                let words = [&["on", "table", "param", "const", "use", "retired"], &FACTS[..]];
                return Err(self.none_of("keyword", &words.concat()));
            }
        }
        Ok(inherited.amended_by(own))
    }

    fn retired(&mut self) -> Checked<Vec<(Name, String)>> {
        let mut names = Vec::new();
        while names.is_empty() || self.eat(",") {
            names.push(self.name("a setting's name")?);
        }
        let advice = self.text("advice in double quotes")?;
        Ok(names.into_iter().map(|name| (name, advice.clone())).collect())
    }

    fn side(&mut self) -> Checked<Direction> {
        if self.eat("client") {
            Ok(Direction::FromClient)
        } else if self.eat("server") {
            Ok(Direction::FromServer)
        } else {
            Err(self.none_of("side", &["client", "server"]))
        }
    }

    fn table(&mut self) -> Checked<Table> {
        let name = self.name("a table's name")?;
        let key = if self.eat("[") { self.list("]", Self::ty)? } else { Vec::new() };
        self.expect(":")?;
        let kind = self.name("`set`, `counter`, `score` or `value`")?;
        let item = self.eat("<").then(|| self.types(">")).transpose()?;
        self.expect("within")
            .map_err(|error| error.help("every table forgets: end it with `within window`"))?;
        let window = self.expression()?;
        let keep = self.eat("keep").then(|| self.expression()).transpose()?;
        let forget = self.eat("forget").then(|| {
            let amount = self.expression()?;
            self.expect("after")?;
            Ok((amount, self.expression()?))
        });
        Ok(Table { name, key, kind, item, window, keep, forget: forget.transpose()? })
    }

    fn ty(&mut self) -> Checked<Type> {
        if self.eat("(") { self.types(")") } else { self.name("a type").map(Type::Named) }
    }

    /// One type, or a tuple of several, up to and including `close`.
    fn types(&mut self, close: &str) -> Checked<Type> {
        if self.peek().text == close {
            return Err(self.expected("a type"));
        }
        let mut parts = self.nested(|parser| parser.list(close, Self::ty))?;
        Ok(if parts.len() == 1 { parts.remove(0) } else { Type::Tuple(parts) })
    }

    fn handler(&mut self) -> Checked<Handler> {
        let mut triggers = Vec::new();
        while triggers.is_empty() || self.eat(",") {
            let start = self.peek().span;
            triggers.push((self.trigger()?, self.since(start)));
        }
        Ok(Handler { triggers, body: self.block()?, depth: 0 })
    }

    fn trigger(&mut self) -> Checked<Trigger> {
        if self.eat("alert") {
            return self.name("a rule's name").map(Trigger::Alert);
        }
        let proto = if self.eat("stream") {
            proto::TCP
        } else if self.eat("datagram") {
            proto::UDP
        } else {
            return self.name("an event's name").map(Trigger::Event);
        };
        let regex = self.expression()?;
        let direction = if self.eat("from") { self.side()? } else { Direction::Either };
        self.expect("port").map_err(|error| {
            error.help("name the server ports to search: `port 80` or `port [80, 8080]`")
        })?;
        Ok(Trigger::Pattern { proto, regex, direction, ports: self.expression()? })
    }

    fn block(&mut self) -> Checked<Vec<Statement>> {
        let open = self.peek().span;
        self.expect("{")?;
        let mut statements = Vec::new();
        while !self.eat("}") {
            if ["", "on", "rule", "table"].contains(&self.peek().text) {
                return Err(self.expected("`}`").also(open, "this block is not closed"));
            }
            statements.push(self.nested(Self::statement)?);
        }
        Ok(statements)
    }

    fn statement(&mut self) -> Checked<Statement> {
        let start = self.peek().span;
        if self.eat("let") {
            return self.binding().map(|(name, value)| Statement::Let(name, value));
        }
        if self.eat("return") {
            return Ok(Statement::Return);
        }
        if self.eat("alert") {
            return self.alert(start);
        }
        if self.eat("if") {
            let (condition, then) = (self.condition()?, self.block()?);
            let otherwise = match self.eat("else") {
                true if self.peek().text == "if" => vec![self.nested(Self::statement)?],
                true => self.block()?,
                false => Vec::new(),
            };
            return Ok(Statement::If { condition, then, otherwise });
        }
        let target = self.expression()?;
        match &target.kind {
            _ if self.eat("=") => Ok(Statement::Assign(target, self.expression()?)),
            ExprKind::Member(..) | ExprKind::Call(..) => Ok(Statement::Call(target)),
            ExprKind::Name(name) => {
                let words = ["let", "if", "alert", "return"];
                Err(Error::unknown(name.span, "statement", &name.text, words))
            }
            _ => Err(Error::new(target.span, "this value is not used")),
        }
    }

    fn alert(&mut self, start: Span) -> Checked<Statement> {
        let mut subject = Vec::new();
        while subject.is_empty() || self.eat(",") {
            subject.push(self.expression()?);
        }
        let span = self.since(start);
        let saying = self.eat("saying").then(|| self.sentence()).transpose()?;
        let mut evidence = Vec::new();
        if self.eat("with") {
            self.expect("{")?;
            evidence = self.list("}", |parser| {
                let name = parser.name("a name for the evidence")?;
                let value = match parser.eat(":") {
                    true => parser.expression()?,
                    false => {
                        Expr { kind: ExprKind::Name(name.clone()), span: name.span, height: 1 }
                    }
                };
                Ok((name, value))
            })?;
        }
        Ok(Statement::Alert { span, subject, saying, evidence })
    }
}
