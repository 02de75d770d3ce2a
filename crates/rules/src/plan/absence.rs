//! A value that lives for under a second is seldom there, and most of what a handler does with it is
//! then known. So such a handler is written twice, and first checks that all of those values are absent.

use seine_model::{SECOND, Time};

use super::fold::Folding;
use super::{Draft, Whose, Writer, Written};
use crate::code::{Absence, Op, Test};
use crate::graph::{Access, Entry};

const SHORT_LIFE: Time = SECOND;

/// `None` if the handler reads no such value. Also gives about how many steps it took.
pub(super) fn write(
    whose: Whose,
    folding: &Folding,
    draft: &mut Draft,
) -> Option<(Written, usize)> {
    let (program, handler) = (whose.0, folding.handler);
    let is_brief = |entry: &Entry| {
        program.tables[handler.context.first_table + entry.table].lifetime_ns < SHORT_LIFE
    };
    let mut accesses = handler.source.effects.iter().filter_map(|it| it.access());
    accesses.any(|(entry, how)| how == Access::Get && is_brief(entry)).then_some(())?;

    let (mut checks, mut facts) = (Writer::for_part(whose, folding, draft), folding.facts.clone());
    let (mut absence, mut written) = (Absence::default(), Vec::<&Entry>::new());
    let is_early =
        |entry: &Entry| entry.key.iter().all(|&word| folding.last_effect(word).is_none());
    for (effect, _) in folding.effects(&folding.sends()) {
        let effect = &handler.source.effects[effect];
        let Some((entry, how)) = effect.access().filter(|(entry, _)| is_brief(entry)) else {
            continue;
        };
        written.extend(how.adds().then_some(entry));
        let earlier = written.iter().filter(|other| other.table == entry.table);
        if how == Access::Get && is_early(entry) && earlier.clone().all(|other| is_early(other)) {
            let read = checks.target(entry, program);
            let pairs = Vec::from_iter(earlier.map(|other| [read, checks.target(other, program)]));
            if pairs.iter().all(|[read, other]| read != other) {
                absence.values.extend(Some(read).filter(|it| !absence.values.contains(it)));
                absence.distinct.extend(pairs);
                facts.given.extend(effect.results.iter().map(|&result| (result, 0)));
            }
        }
    }
    (!absence.values.is_empty()).then_some(())?;
    let sure = checks.ready.len();
    let mut code = checks.finish(sure);

    // What the event alone decides in the usual way comes first, where later handlers can count on it.
    let (expecting, checked) = (Folding::new(handler, folding.tier, &facts), draft.ready.clone());
    let (usual, steps) =
        Writer { hoisted: Some(&mut code), ..Writer::for_part(whose, &expecting, draft) }
            .write(program);
    let ready = std::mem::replace(&mut draft.ready, checked);
    let (other, more_steps) = Writer::for_part(whose, folding, draft).write(program);
    draft.ready = if other.code.contains(&Op::Deliver) { Vec::new() } else { ready };

    code.push(Op::Expect { skip: usual.code.len() as u32 + 1, absence: absence.into() });
    code.extend(usual.code);
    code.push(Op::Guard { skip: other.code.len() as u32, test: Test::NEVER });
    code.extend(other.code);
    let sends = usual.sends.or(other.sends).map(|_| false);
    Some((Written { code, sends, loaded: other.loaded }, steps + more_steps))
}
