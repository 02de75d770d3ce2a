//! The cluster's clients, other than ingress.

pub(crate) mod alert_reader;
pub(crate) mod analyst;
pub(crate) mod operator;
pub(crate) mod provisional_reader;
mod rule_change;
pub(crate) mod survey;
