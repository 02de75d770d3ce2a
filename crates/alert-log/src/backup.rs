//! The log's side of a backup and of a restore.
//!
//! Saved alerts never change, so a backup reads them as any reader does. Only the incidents are set
//! aside for it. A cluster that is founded for a restore serves nobody else until it has all parts.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use seine_incidents::{Piece, earlier};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use super::AlertLog;
use super::incidents::{propose, put_marked, take_marked};
use crate::group::state_machine::{Caller, Context, Rejection};
use crate::message::alert_log::{Append, SavedAlert};
use crate::message::backup::{BackupPart, BackupQuery, Export};
use crate::message::incidents::{Annotation, Answer};
use crate::message::map::Shape;
use crate::message::tuning::ms;
use crate::message::wire::WireError;

/// An export that is not fetched for so long lapses, since it comes to cost memory.
const ABANDONED_AFTER: Duration = ms(10_000);
const UNFINISHED: &str =
    "its restore has not finished; if `seine restore` has stopped, run it again";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Restore {
    /// The backup whose parts are still to come.
    awaited: Option<u64>,
    parts: u64,
    /// Where that backup ended: in the log, and in packet time.
    pub end: Option<u64>,
    pub time: Time,
}

impl Restore {
    pub fn new(shape: &Shape) -> Self {
        Self { awaited: shape.backup, ..Self::default() }
    }

    pub fn check_finished(&self) -> Result<(), Rejection> {
        self.awaited.map_or(Ok(()), |_| Err(Rejection(UNFINISHED.into())))
    }
}

/// The leader's part.
#[derive(Default)]
pub(super) struct Backups {
    pub asking: VecDeque<(Caller, BackupQuery)>,
    exports: Vec<SetAside>,
}

struct SetAside {
    nonce: u64,
    export: Export,
    pieces: Box<dyn Iterator<Item = Piece> + Send>,
    /// How many have been asked for, and the last of those.
    fetched: (usize, Option<Bytes>),
    until: Duration,
}

impl SetAside {
    fn fetch(&mut self, piece: usize, until: Duration) -> Answer {
        if piece == self.fetched.0 {
            self.fetched = (piece + 1, self.pieces.next().map(|it| put_marked(&it, Vec::new())));
            if self.fetched.1.is_none() {
                self.pieces = Box::new(std::iter::empty());
            }
        } else if self.fetched.0.checked_sub(1) != Some(piece) {
            return Answer::NoExport;
        }
        self.until = until;
        Answer::Fetched(self.fetched.1.clone())
    }
}

impl AlertLog {
    pub(super) fn serve_backups(&self, backups: &mut Backups, context: &mut Context) {
        let (now, Backups { asking, exports }) = (context.now.uptime, backups);
        let until = now + ABANDONED_AFTER;
        for (caller, query) in std::mem::take(asking) {
            let answer = match &query {
                BackupQuery::Export { nonce } => {
                    let known = exports.iter().position(|it| it.nonce == *nonce);
                    let at = known.unwrap_or_else(|| {
                        exports.push(self.set_aside(*nonce, until, context));
                        exports.len() - 1
                    });
                    Ok(Some(Answer::Exported(exports[at].export.clone().into())))
                }
                BackupQuery::Fetch { export, piece } => {
                    let held = exports.iter_mut().find(|it| it.export.id == *export);
                    Ok(Some(held.map_or(Answer::NoExport, |it| it.fetch(*piece, until))))
                }
                BackupQuery::Restore { backup, number, part } => {
                    self.take_part(*backup, *number, part, context)
                }
            };
            match answer {
                Ok(Some(answer)) => context.answer(caller, &answer, Vec::new()),
                Ok(None) => asking.push_back((caller, query)),
                Err(rejection) => context.waiting.answer(caller, Err(rejection), context.out),
            }
        }
        exports.retain(|it| now < it.until);
    }

    fn set_aside(&self, nonce: u64, until: Duration, context: &Context) -> SetAside {
        let shape = context.view.map.shape.clone();
        let shape = Shape {
            secret: 0,
            password_key: None,
            backup: None,
            forebears: self.lineage(&shape),
            ..shape
        };
        let pieces = Box::new(self.incidents.pieces(shape.tuning.transfer_piece_bytes as usize));
        let id = context.run.wrapping_add(context.now.uptime.as_nanos() as u64) ^ nonce;
        let export = Export { id, alerts: self.kept(), shape };
        SetAside { nonce, export, pieces, fetched: (0, None), until }
    }

    /// `None` until the log has it.
    fn take_part(
        &self,
        backup: u64,
        number: u64,
        part: &BackupPart,
        context: &mut Context,
    ) -> Result<Option<Answer>, Rejection> {
        let out_of_order = || Err(Rejection("the backup's parts are out of order".into()));
        if context.view.map.shape.backup != Some(backup) {
            return Err(Rejection("it was not made from this backup".into()));
        } else if number < self.restore.parts {
            return Ok(Some(Answer::Restored));
        } else if !context.settled {
            return Ok(None);
        } else if number > self.restore.parts || self.restore.awaited.is_none() {
            return out_of_order();
        }
        let stored = match part {
            BackupPart::Start { .. } if number > 0 => return out_of_order(),
            BackupPart::ReopeningEnd { .. } => return Err(WireError::Malformed.into()),
            BackupPart::Alerts(all) => {
                // An earlier leader may have saved the first ones.
                let new = &all[all.partition_point(|it| it.offset < self.len)..];
                if new.iter().zip(self.len..).any(|(it, offset)| it.offset != offset) {
                    return out_of_order();
                }
                for run in new.chunk_by(|one, next| one.saved_at == next.saved_at) {
                    let SavedAlert { offset, saved_at, .. } = run[0];
                    let alerts = run.iter().map(|it| it.alert.clone()).collect();
                    context.propose(&Append { offset, saved_at, alerts });
                }
                BackupPart::Alerts(Vec::new())
            }
            BackupPart::Incidents(piece) => unpack_piece(piece).map(|_| part.clone())?,
            BackupPart::Start { .. } | BackupPart::End { .. } => part.clone(),
        };
        propose(&Annotation::Restored(stored), 0, context);
        context.settled = false;
        Ok(None)
    }

    pub(super) fn apply_part(&mut self, part: BackupPart) -> Result<(), WireError> {
        match part {
            BackupPart::Start { offset } => self.len = offset,
            BackupPart::Alerts(_) => {}
            BackupPart::Incidents(piece) => self.incidents.take_piece(unpack_piece(&piece)?),
            BackupPart::End { time } | BackupPart::ReopeningEnd { time } => {
                self.incidents.finish_restore(time);
                if matches!(part, BackupPart::ReopeningEnd { .. }) {
                    self.incidents.reopen_the_past();
                }
                self.restore = Restore { awaited: None, end: Some(self.len), time, ..self.restore }
            }
        }
        self.restore.parts += 1;
        Ok(())
    }
}

/// The time of a part's last alert or attempt.
pub fn last_seen_in(part: &BackupPart) -> Option<Time> {
    match part {
        BackupPart::Alerts(all) => all.iter().map(|it| it.alert.time).max(),
        BackupPart::Incidents(piece) => unpack_piece(piece).ok()?.last_seen(),
        _ => None,
    }
}

fn unpack_piece(bytes: &[u8]) -> Result<Piece, WireError> {
    take_marked(bytes, earlier::first::Piece::into, earlier::second::Piece::into)?
        .ok_or(WireError::Malformed)
}
