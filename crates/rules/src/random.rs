//! Random, well-typed rules, for the tests that hold a cluster against the reference.

use fastrand::Rng;

#[derive(Clone, Copy, PartialEq)]
enum Ty {
    Addr,
    Int,
    Text,
    Prefix,
    Flow,
    Bool,
}

const STORABLE: [(Ty, &str); 5] = [
    (Ty::Addr, "addr"),
    (Ty::Int, "int"),
    (Ty::Text, "text"),
    (Ty::Prefix, "prefix"),
    (Ty::Flow, "flow"),
];

const KEYS: [&[Ty]; 11] = [
    &[],
    &[Ty::Addr],
    &[Ty::Addr],
    &[Ty::Addr, Ty::Addr],
    &[Ty::Addr, Ty::Addr],
    &[Ty::Addr, Ty::Int],
    &[Ty::Text],
    &[Ty::Text, Ty::Addr],
    &[Ty::Prefix],
    &[Ty::Int],
    &[Ty::Flow],
];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Set(Ty),
    Value(Ty),
    Counter,
    Score,
}

struct Writer {
    rng: Rng,
    tables: Vec<(&'static [Ty], Kind)>,
    variables: Vec<Ty>,
    on_alert: bool,
    on_login: bool,
    /// Whether keys are mostly the client's, as in real rules. Otherwise most tables are central.
    plain_keys: bool,
    declares_keep: bool,
}

/// The rule named `r{index}`. It handles the first of `events`, and may handle the others and the
/// alerts of rules with lower numbers.
pub fn random_rule(index: usize, seed: u64, events: &[&str]) -> String {
    let rng = Rng::with_seed(seed);
    let mut writer = Writer {
        rng,
        tables: Vec::new(),
        variables: Vec::new(),
        on_alert: false,
        on_login: false,
        plain_keys: !seed.is_multiple_of(3),
        declares_keep: seed.is_multiple_of(7),
    };
    let (threshold, window) = (writer.rng.u8(1..12), writer.rng.u8(1..8));
    let mut text =
        format!("rule r{index} {{\nparam threshold = {threshold}\nparam window = {window}s\n");
    for _ in 0..writer.rng.u8(1..4) {
        text += &writer.table();
    }
    let handled = events.iter().enumerate().filter(|&(nth, _)| nth == 0 || writer.rng.bool());
    let mut triggers: Vec<String> = handled.map(|(_, &event)| event.to_owned()).collect();
    if index > 0 && writer.rng.u8(..3) == 0 {
        triggers.push(format!("alert r{}", writer.rng.usize(..index)));
        triggers.extend(
            (index > 1 && !triggers.contains(&"alert r1".into())).then(|| "alert r1".into()),
        );
    }
    for trigger in triggers {
        writer.on_alert = trigger.starts_with("alert");
        writer.on_login = trigger.starts_with("login");
        text += &format!("on {trigger} {}", writer.block(0));
    }
    text += "}\n";
    let setting =
        ["threshold for 10.0.1.0/24 = 3", "ignore_clients = 10.0.0.1", "ignore_users = \"bo\""];
    text + &setting
        .get(writer.rng.usize(..8))
        .map_or(String::new(), |set| format!("set r{index}.{set}\n"))
}

fn name(ty: Ty) -> &'static str {
    STORABLE.iter().find(|named| named.0 == ty).unwrap().1
}

impl Writer {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn table(&mut self) -> String {
        // Every handler must be able to use the first table, and an alert has no flow.
        let flowless = usize::from(self.tables.is_empty());
        let key = self.pick(&KEYS[..KEYS.len() - flowless]);
        let item = self.pick(&STORABLE[..STORABLE.len() - flowless]).0;
        let set = Kind::Set(item);
        let kind = self.pick(&[set, set, Kind::Counter, Kind::Score, Kind::Value(item)]);
        self.tables.push((key, kind));
        let takes_keep = self.declares_keep && matches!(kind, Kind::Set(_) | Kind::Counter);
        let forgets = matches!(kind, Kind::Counter | Kind::Score) && self.rng.bool();
        let forget = if forgets { " forget 2 after 300ms" } else { "" };
        let kind = match kind {
            Kind::Set(item) => format!("set<{}>", name(item)),
            Kind::Value(item) => format!("value<{}>", name(item)),
            Kind::Counter => "counter".into(),
            Kind::Score => "score".into(),
        };
        let key: Vec<_> = key.iter().map(|&ty| name(ty)).collect();
        let window = self.pick(&["window", "window", "700ms", "20s"]);
        let keep = if takes_keep { " keep 3" } else { "" };
        format!(
            "table t{}[{}]: {kind} within {window}{keep}{forget}\n",
            self.tables.len() - 1,
            key.join(", ")
        )
    }

    fn entry(&mut self, depth: u8) -> (String, Kind) {
        let mut table = self.rng.usize(..self.tables.len());
        let holds_flows = matches!(
            self.tables[table],
            ([Ty::Flow], _) | (_, Kind::Set(Ty::Flow) | Kind::Value(Ty::Flow))
        );
        if self.on_alert && holds_flows {
            table = 0;
        }
        let (key, kind) = self.tables[table];
        let key = match key {
            [Ty::Addr, Ty::Addr] if self.plain_keys || self.rng.bool() => self
                .pick(&[
                    "client, server",
                    "server, client",
                    "min(client, server), max(server, client)",
                    "if client_port == 1 { client } else { server }, if client_port == 1 { server } else { client }",
                ])
                .to_owned(),
            _ => key.iter().map(|&ty| self.key_part(ty, depth)).collect::<Vec<_>>().join(", "),
        };
        (format!("t{table}[{key}]"), kind)
    }

    fn key_part(&mut self, ty: Ty, depth: u8) -> String {
        match ty {
            Ty::Addr if self.plain_keys => "client".into(),
            Ty::Prefix if self.plain_keys => "client.prefix(24, 64)".into(),
            Ty::Text if self.plain_keys && self.on_login => "user".into(),
            _ => self.value(ty, depth + 2),
        }
    }

    fn block(&mut self, depth: u8) -> String {
        let outer = self.variables.len();
        let count = if depth == 0 { self.rng.u8(3..7) } else { self.rng.u8(1..3) };
        let statements: String = (0..count).map(|_| self.statement(depth) + "\n").collect();
        self.variables.truncate(outer);
        format!("{{\n{statements}}}\n")
    }

    fn statement(&mut self, depth: u8) -> String {
        match self.rng.u8(..14) {
            0 => {
                let ty = self.pick(&[Ty::Addr, Ty::Int, Ty::Text, Ty::Bool]);
                let value = self.value(ty, 0);
                self.variables.push(ty);
                format!("let v{} = {value}", self.variables.len() - 1)
            }
            1 if !self.variables.is_empty() => {
                let variable = self.rng.usize(..self.variables.len());
                format!("v{variable} = {}", self.value(self.variables[variable], 0))
            }
            2 | 3 if depth < 3 => {
                format!("if {} {}", self.value(Ty::Bool, 0), self.block(depth + 1))
            }
            4 if depth < 3 => {
                let condition = self.value(Ty::Bool, 0);
                format!("if {condition} {} else {}", self.block(depth + 1), self.block(depth + 1))
            }
            5 if depth > 0 => "return".into(),
            6..=8 => {
                let subject = [self.pick(&STORABLE[..4]).0, Ty::Int].map(|ty| self.value(ty, 2));
                let shown = match self.entry(1) {
                    (entry, Kind::Counter | Kind::Set(Ty::Flow)) => format!("a: {entry}.count"),
                    (entry, Kind::Score) => format!("a: {entry}.level, b: {entry}.first_seen"),
                    (entry, Kind::Set(_)) => format!("a: {entry}.samples, b: {entry}.first_seen"),
                    (entry, Kind::Value(Ty::Flow)) => format!("a: {entry} == flow"),
                    (entry, Kind::Value(_)) => format!("a: {entry}"),
                };
                let (condition, subject) =
                    (self.value(Ty::Bool, 0), subject[..self.rng.usize(1..3)].join(", "));
                let (said, more) = (self.leaf(Ty::Addr), self.value(Ty::Int, 1));
                let alert = format!("alert {subject} saying \"from {{{said}}}\"");
                format!("if {condition} {{ {alert} with {{ {shown}, c: {more} }} }}")
            }
            _ => match (self.entry(0), self.rng.u8(..12)) {
                ((entry, _), 0) => format!("{entry}.clear()"),
                ((entry, Kind::Set(ty)), 1) => format!("{entry}.remove({})", self.value(ty, 1)),
                // Most state never reaches an alert. This shows every count that a set has.
                ((entry, Kind::Set(ty)), 2..=5) => {
                    format!("{entry}.add({}) alert client, {entry}.count", self.value(ty, 1))
                }
                ((entry, Kind::Set(ty)), _) => format!("{entry}.add({})", self.value(ty, 1)),
                ((entry, Kind::Score), 1..=4) => format!("{entry}.lower()"),
                ((entry, Kind::Score), _) => format!("{entry}.raise({})", self.value(Ty::Int, 1)),
                ((entry, Kind::Counter), 1..=4) => {
                    format!("{entry}.add({})", self.value(Ty::Int, 1))
                }
                ((entry, Kind::Counter), _) => format!("{entry}.add()"),
                ((entry, Kind::Value(ty)), _) => format!("{entry} = {}", self.value(ty, 0)),
            },
        }
    }

    fn value(&mut self, ty: Ty, depth: u8) -> String {
        let variable = self.variables.iter().rposition(|&known| known == ty);
        match (self.rng.u8(..10), variable) {
            (0 | 1, Some(variable)) => format!("v{variable}"),
            _ if depth > 2 || ty == Ty::Flow => self.leaf(ty),
            (2, _) => {
                let [condition, then, otherwise] =
                    [Ty::Bool, ty, ty].map(|ty| self.value(ty, depth + 1));
                format!("(if {condition} {{ {then} }} else {{ {otherwise} }})")
            }
            (3 | 4, _) => self.computed(ty, depth + 1),
            (5..=7, _) if depth < 2 => self.read(ty, depth + 1),
            _ => self.leaf(ty),
        }
    }

    fn read(&mut self, ty: Ty, depth: u8) -> String {
        match (self.entry(depth), ty) {
            ((entry, Kind::Value(stored)), _) if stored == ty => entry,
            ((entry, Kind::Value(Ty::Flow)), Ty::Bool) => format!("({entry} == flow)"),
            ((entry, Kind::Value(_)), Ty::Bool) => format!("{entry}.exists"),
            ((entry, Kind::Set(member)), Ty::Bool) if self.rng.u8(..5) == 0 => {
                format!("{entry}.contains({})", self.value(member, depth + 1))
            }
            ((entry, Kind::Set(_) | Kind::Counter), Ty::Bool) => {
                let (operator, bound) = (
                    self.pick(&[">=", ">=", ">", "<", "<=", "==", "!="]),
                    self.pick(&["threshold", "2", "threshold + 1"]),
                );
                format!("({entry}.count {operator} {bound})")
            }
            ((entry, Kind::Score), Ty::Bool) => format!("({entry}.level >= threshold)"),
            ((entry, Kind::Score), Ty::Int) => format!("{entry}.level"),
            ((entry, Kind::Set(_) | Kind::Counter), Ty::Int) => format!("{entry}.count"),
            _ => self.leaf(ty),
        }
    }

    fn computed(&mut self, ty: Ty, depth: u8) -> String {
        let (operands, forms): (Ty, &[&str]) = match (ty, self.rng.u8(..4)) {
            (Ty::Bool, 0) => (Ty::Int, &["(@ < #)", "(@ == #)", "(@ in [1, 21])"]),
            (Ty::Bool, 1) => (Ty::Text, &["(@ == #)", "@.contains(#)"]),
            (Ty::Bool, _) => (ty, &["(@ and #)", "(@ or #)", "(not @)"]),
            (Ty::Int, 0) => (Ty::Text, &["@.length"]),
            (Ty::Int, _) => (ty, &["((@ + #) % 7)", "(@ - #)", "(@ / #)"]),
            (Ty::Text, _) => (ty, &["@.lower", "@.last_labels(1)"]),
            (Ty::Addr, _) => (ty, &["min(@, #)"]),
            _ => (Ty::Addr, &["@.prefix(24, 64)", "@.prefix(16, 48)", "@.prefix(31, 127)"]),
        };
        let [a, b] = [(); 2].map(|()| self.value(operands, depth));
        self.pick(forms).replace('#', &b).replace('@', &a)
    }

    fn leaf(&mut self, ty: Ty) -> String {
        self.pick(match ty {
            Ty::Addr => &["client", "client", "server", "server", "(10.0.0.1)"],
            Ty::Int => &["server_port", "client_port", "threshold", "2"],
            Ty::Text if self.on_alert => &["subject", "\"al\""],
            Ty::Text if self.on_login => &["user", "user", "service", "\"al\""],
            Ty::Text => &["\"al\"", "\"Bo.x\""],
            Ty::Prefix => &["client.prefix(24, 64)", "server.prefix(16, 64)"],
            Ty::Flow => &["flow"],
            Ty::Bool => &[
                "(server_port == 21)",
                "(client_port != 1)",
                "client.is_v6",
                "(proto == TCP)",
                "(proto in [UDP, 47])",
                "(client in 10.0.0.0/23)",
                "true",
            ],
        })
        .to_owned()
    }
}
