//! How a program lays out what outlives a process: its tables, and the updates between its tiers.
//!
//! Neither names its parts, so only a program with the same layout can read them. The layout is
//! written as text that calls each value by what it means, never by its register. So it changes
//! when stored bytes would change their meaning, and not when the compiler merely renumbers.

use std::fmt::Write;

use crate::check::{Handler, Rule};
use crate::graph::{Action, Node, Value, field};
use crate::slice::{Carried, Sliced};
use crate::table::{Spec, stable_hash};

/// Longer expressions are hashed, since shared operands could make them exponentially long.
const MAX_NAME_BYTES: usize = 80;

pub fn describe_table(rule: &Rule, table: usize, spec: &Spec) -> String {
    let (rule, table) = (&rule.facts.name, &rule.tables[table].name);
    format!("table {rule}.{table}: identity {:016x}\n", spec.identity)
}

pub fn describe_handler(rule: &Rule, sliced: &Sliced, trigger: &str) -> String {
    let handler = &sliced.source;
    let names = value_names(rule, handler);
    let name = |value: Value| names[usize::from(value)].as_str();
    let list = |values: &[Value]| Vec::from_iter(values.iter().copied().map(name)).join(", ");
    let carried = |carried: &Carried| list(&Vec::from_iter(carried.registers()));
    let mut text = format!("{} on {trigger}\n", rule.facts.name);
    let mut line = |what: &str, values: &str| {
        if !values.is_empty() {
            let _ = writeln!(text, "    {what}: {values}");
        }
    };
    line("routed by", name(sliced.route.register));
    line("to the keyed tier", &carried(&sliced.keyed));
    line("to the central tier", &carried(&sliced.central));
    for effect in handler.effects.iter().filter(|effect| !effect.is_read()) {
        if let Action::Access { entry, item, .. } = &effect.action {
            let table = &rule.tables[entry.table].name;
            line("writes", &format!("{table}[{}] ({})", list(&entry.key), list(item)));
        }
    }
    text
}

fn value_names(rule: &Rule, handler: &Handler) -> Vec<String> {
    let mut names: Vec<String> = Vec::new();
    for value in handler.graph.values() {
        let node = handler.graph.node(value);
        let call = |function: String, operands: &[Value]| {
            let operands = operands.iter().map(|&operand| names[usize::from(operand)].as_str());
            format!("{function}({})", Vec::from_iter(operands).join(", "))
        };
        let operands = Vec::from_iter(node.operands());
        let name = match node {
            Node::Field => field_name(handler, value).into(),
            Node::Constant(word) => word.to_string(),
            Node::Text(text) => format!("\"{}\"", text.escape_ascii()),
            Node::Unary(operator, _) => call(format!("{operator:?}"), &operands),
            Node::Binary(operator, ..) => call(format!("{operator:?}"), &operands),
            Node::Select(_) => call("Select".into(), &operands),
            Node::Lookup(..) => call("Lookup".into(), &operands),
            Node::Result(effect) => {
                let effect = handler.effects.get(*effect);
                let nth = effect.and_then(|effect| effect.results.iter().position(|&r| r == value));
                effect.and_then(|effect| effect.access()).map_or_else(
                    String::new,
                    |(entry, how)| {
                        let table = &rule.tables[entry.table].name;
                        call(format!("{table}.{how:?}.{}", nth.unwrap_or(0)), &entry.key)
                    },
                )
            }
        };
        let is_short = name.len() <= MAX_NAME_BYTES;
        names.push(if is_short { name } else { format!("#{:x}", stable_hash(0, name.as_bytes())) });
    }
    names
}

fn field_name(handler: &Handler, value: Value) -> &'static str {
    const COMMON: [(Value, &str); field::FIRST_OWN as usize] = [
        (field::CLIENT, "client"),
        (field::SERVER, "server"),
        (field::CLIENT_PORT, "client_port"),
        (field::SERVER_PORT, "server_port"),
        (field::PROTO, "proto"),
        (field::ZONE, "zone"),
        (field::TIME, "time"),
        (field::FLOW_PORTS, "flow_ports"),
        (field::FLOW_SERIAL, "flow_serial"),
    ];
    let own = handler.trigger.own_fields().iter().enumerate();
    let own = own.map(|(index, own)| (field::own(index), own.name));
    match COMMON.into_iter().chain(own).find(|named| named.0 == value).map_or("", |named| named.1) {
        // As 0.1.0's layouts call them.
        "flags" | "query_type" => "number",
        "user" | "domain" => "text",
        name => name,
    }
}
