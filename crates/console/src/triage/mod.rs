//! Incidents, silences and the block list, for the command line, the API and the page.

mod api;
mod block_list;
mod shown;

use jiff::{Span, SpanRelativeTo};
use seine_incidents::{Decision, Id, Note, Refusal, Scope, Selection, Silence};
use seine_model::{Hosts, Time};
use seine_node::{Access, Client, Desk, Patience};
use seine_rules::Networks;

pub(crate) use self::api::Request;
pub use self::block_list::{BlockFormat, DEFAULT_BLOCK_FOR};
pub use self::shown::{ShownIncident, ShownSilence};
use crate::SearchError;
use crate::alerts::check_rules;

/// A silence as its author gives it.
#[derive(Default)]
pub struct NewSilence {
    pub rule: Option<String>,
    pub target: Option<String>,
    pub client: Option<Hosts>,
    pub server: Option<Hosts>,
    pub lasts: Time,
    pub why: String,
}

impl NewSilence {
    pub fn add(
        self,
        access: &Access,
        desk: &mut Desk,
        patience: impl Fn() -> Patience,
    ) -> Result<Id, SearchError> {
        let Self { rule, target, client, server, lasts, why } = self;
        check_rules(access, rule.as_slice(), patience())?;
        if let Some(actor) = as_actor(client, access, patience())?.filter(|it| Some(*it) != client)
        {
            return Err(SearchError::NoSubscriber(actor));
        }
        let scope = match (rule, target) {
            (Some(rule), Some(target)) => Scope::Crowd { rule, target },
            (Some(rule), None) => Scope::Rule(rule),
            (None, None) if client.or(server).is_none() => return Err(SearchError::SilencesAll),
            (None, None) => Scope::AllRules,
            (None, Some(_)) => return Err(Refusal::WrongTarget.into()),
        };
        let id = Id(seine_node::random());
        let silence = Silence { id, scope, client, server, why, added_at: 0, lasts };
        desk.decide(Decision::Silence(silence.into()))??;
        Ok(id)
    }
}

/// Drops ports that tell no subscriber from another, such as those of an alert's flow.
pub fn as_actor(
    hosts: Option<Hosts>,
    access: &Access,
    patience: Patience,
) -> Result<Option<Hosts>, seine_node::Error> {
    let Some(given @ Hosts { first, ports: Some(ports), .. }) = hosts else { return Ok(hosts) };
    let networks = Networks::of(&Client::connect(access, patience)?.newest_rules()?.1);
    let is_in_block = (ports.first..=ports.last).any(|it| networks.block_of(first, it).is_some());
    Ok(Some(Hosts { ports: given.ports.filter(|_| is_in_block), ..given }))
}

/// Signs the mark with the credential's name, and with that of the person who uses it, if that is known.
pub fn handling(
    access: &Access,
    user: Option<String>,
    id: Id,
    why: &str,
) -> Result<Decision, SearchError> {
    let name = access.credential()?.name().to_owned();
    let user = user.filter(|user| !user.is_empty() && *user != name);
    let by = user.map(|user| format!("{name} ({user})")).unwrap_or(name);
    Ok(Decision::HandleWith(id, Note { by, at: 0, why: why.trim().into() }.into()))
}

pub fn decide(desk: &mut Desk, decision: Decision) -> Result<(), SearchError> {
    let outcome = desk.decide(decision)?;
    if let Err(Refusal::NoIncident(id)) = outcome {
        let listing = desk.incidents(Selection { id: Some(id), ..Selection::default() }, 0)?;
        if !listing.incidents.is_empty() {
            return Err(SearchError::OnlyProvisional(id));
        }
    }
    Ok(outcome?)
}

/// Such as `90s`, `8h`, `1h30m` or `7d`. A bare number is seconds.
pub fn read_duration(text: &str) -> Result<Time, &'static str> {
    let text = text.trim();
    let span = text.parse::<Span>().or_else(|_| format!("{text}s").parse());
    let length = span.and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
    let length = length.ok().and_then(|length| Time::try_from(length.as_nanos()).ok());
    length.filter(|&ns| ns > 0).ok_or("give a duration such as 30m, 8h or 7d")
}

#[test]
fn a_duration_has_a_fixed_length_above_zero() {
    let seconds = |text| read_duration(text).ok().map(|ns| ns / seine_model::SECOND);
    assert_eq!(
        ["90", "2s", "1h30m", "7d", "1w"].map(seconds),
        [90, 2, 5400, 604_800, 604_800].map(Some)
    );
    assert_eq!(["", "0s", "-1h", "1mo", "soon", "999999d"].map(seconds), [None; 6]);
}
