//! The rare ways through the code, against a plain reading of the rules. Random rules take the usual ones.

use std::cell::Cell;
use std::sync::Arc;

use seine_model::{
    Addr, Alert, Endpoints, Event, EventData, EventKind, Moment, Order, Stamp, Value,
};

use crate::run::plain::Plain;
use crate::{Central, Keyed, Local, Program, RuleSet, Whole};

thread_local! {
    /// As on a machine that runs no code.
    pub static IS_OFF: Cell<bool> = const { Cell::new(false) };
    pub static TRANSLATED: Cell<usize> = const { Cell::new(0) };
}

fn refusal(nth: u64, user: &[u8], [a, b]: [u64; 2]) -> Event<'_> {
    let fields = [
        ("user", Value::Text(user)),
        ("reply_seq", Value::Number(a)),
        ("reply_mark", Value::Number(b)),
    ];
    let client = if nth.is_multiple_of(3) { Addr(0x2001_0db8 << 96) } else { Addr::v4(1) };
    Event {
        moment: Moment::of_packet(Stamp { time: 1_000 * nth, source: 0, tie: 0 }),
        endpoints: Endpoints { client, server: Addr::v4(2), proto: 6, ..Endpoints::default() },
        flow_serial: 0,
        is_unasked: false,
        data: EventData::with_fields(EventKind::LoginFailed, &fields),
    }
}

fn sliced(program: &Arc<Program>, events: &[Event]) -> Vec<Alert> {
    fn borrowed(updates: &[(u64, Order, Vec<u8>)]) -> Vec<(Order, &[u8])> {
        updates.iter().map(|(_, order, bytes)| (*order, &bytes[..])).collect()
    }
    let (mut local, mut sent, mut onward, mut alerts) =
        (Local::new(program.clone(), 1), vec![], vec![], vec![]);
    events.iter().for_each(|event| local.event(event, &mut sent));
    Keyed::new(program.clone(), 1).apply(&borrowed(&sent), &mut onward).unwrap();
    onward.sort_by_key(|update| update.1);
    Central::new(program.clone(), 1).apply(&borrowed(&onward), &mut alerts).unwrap();
    alerts
}

/// Each event must raise one alert.
fn assert_all_agree(rule: String, events: &[Event]) {
    let rules = RuleSet::from_files(vec![("test.seine".into(), rule)]);
    for is_off in [true, false] {
        IS_OFF.set(is_off);
        let program = Arc::new(Program::compile(&rules).unwrap());
        let (mut plain, mut whole) = (Plain::new(program.clone()), Whole::new(program.clone()));
        let (mut expected, mut found) = (Vec::new(), Vec::new());
        for event in events {
            plain.event(event, &mut expected);
            whole.event(event, &mut found);
        }
        assert_eq!(expected.len(), events.len());
        for found in [found, sliced(&program, events)] {
            assert_eq!(found.len(), expected.len());
            found.iter().zip(&expected).for_each(|(found, expected)| assert_eq!(found, expected));
        }
        assert_eq!(TRANSLATED.take() > 0, super::can_run_code());
    }
}

#[test]
fn arithmetic_and_comparisons_agree_at_the_edges() {
    let edges = [
        "0",
        "1",
        "-1",
        "2",
        "-7",
        "63",
        "64",
        "4294967296",
        "-4294967297",
        "MOST",
        "-MOST",
        "-MOST - 1",
    ];
    let chosen = |field: &str| {
        let choice = |(nth, edge)| format!("if {field} % 100 == {nth} {{ {edge} }} else ");
        String::from_iter(edges.iter().enumerate().map(choice)) + "{ 0 }"
    };
    let operations = [
        "a + b", "a - b", "a * b", "a / b", "a % b", "a / 16", "a / 1", "a / 3", "a < b", "a == b",
    ];
    let tests =
        edges.iter().flat_map(|edge| ["<", ">", "==", "!="].map(|it| format!("a {it} {edge}")));
    let all = Vec::from_iter(operations.into_iter().map(String::from).chain(tests));
    let parts = all.chunks(5).enumerate().map(|(nth, it)| format!("v{nth}: ({}), ", it.join(", ")));
    let shown = String::from_iter(parts);
    let rule = format!(
        "const MOST = 9223372036854775807
        rule edges {{ table sum[addr]: score within window  on login_failed {{
            let a = {}  let b = {}  sum[client].raise(a % 1000)  sum[client].lower(b % 900)
            alert reply_seq, reply_mark with {{ {shown} a, sum: sum[client].level }}
        }} }}",
        chosen("reply_seq"),
        chosen("reply_mark"),
    );
    let count = edges.len() as u64;
    // The first runs of a plan are the evaluator's, so all come twice.
    let events = (0..2 * count * count).map(|nth| {
        refusal(nth, b"", [nth % count, nth / count % count + nth / count / count * 100])
    });
    assert_all_agree(rule, &Vec::from_iter(events));
}

#[test]
fn texts_of_every_length_are_keys_items_and_inputs() {
    let rule = "rule texts {
        table on_shard[addr, addr, text]: counter within window
        table by_user[text]: counter within window
        table users[addr]: set<text> within window
        table last[addr]: value<(text, text, text, text, int)> within window
        on login_failed {
            on_shard[client, server, user].add()  by_user[user].add()  users[client].add(user)
            let before = last[client]
            last[client] = (user, before.0, before.1, before.2, reply_seq)
            if on_shard[client, server, user].count + by_user[user].count + users[client].count > 9999 { return }
            alert reply_seq with { a: on_shard[client, server, user].count, b: by_user[user].count, c: users[client].count, before }
        }
    }";
    let user = [b'u'; 300];
    let events =
        (0..1_200).map(|nth| refusal(nth, &user[..nth as usize / 2 % user.len()], [nth, 0]));
    assert_all_agree(rule.into(), &Vec::from_iter(events));
}

#[test]
fn a_plan_may_have_more_keys_than_a_word_has_bits() {
    let add = |nth| format!("t[client, reply_mark + {nth}].add()\n");
    let rule = format!(
        "rule keys {{ table t[addr, int]: counter within window  on login_failed {{ {}
            if t[client, 140].count < 9999 {{ alert reply_seq with {{ a: t[client, 140].count }} }}
        }} }}",
        String::from_iter((0..140).map(add)),
    );
    assert_all_agree(rule, &Vec::from_iter((0..60).map(|nth| refusal(nth, b"", [nth, nth % 7]))));
}
