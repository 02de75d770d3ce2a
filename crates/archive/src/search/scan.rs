//! Searches one file. Statistics, filters and single columns only narrow the rows down, and
//! [`Filter::passes`] has the last word.

use crossbeam_channel::{SendError, Sender};
use seine_history::Packer;
use seine_inquiry::{Filter, Piece, Question, Unread};
use seine_lists::List;
use seine_model::Addr;

use super::foremost::Cutoff;
use super::plan::File;
use crate::Error;
use crate::file::{End, Group, Reader, Rows};
use crate::objects::Objects;

pub(super) const PIECE_BYTES: usize = 512 << 10;

pub(super) struct Scan<'a> {
    filter: &'a Filter,
    feed: Option<&'a List>,
    pub cutoff: Cutoff,
}

impl<'a> Scan<'a> {
    pub fn new(question: &'a Question) -> Self {
        let feed = if let Question::Hunt { list, .. } = question { Some(list) } else { None };
        Self { filter: question.filter(), feed, cutoff: Cutoff::new(question) }
    }

    /// It stops once nobody takes its pieces.
    pub fn file(&self, objects: &Objects, file: &File, found: &Sender<Piece>) {
        if !self.cutoff.admits(file.name.span().start, file.name.span().end) {
            return;
        }
        let mut packer = Packer::default();
        let unread = |error: Error| {
            found.send(Piece::Unread(Unread { why: error.to_string(), span: file.name.span() }))
        };
        let mut search = || -> Result<(), SendError<Piece>> {
            let reader = match Reader::open(objects, file.keys.clone(), file.name.bytes) {
                Ok(reader) => reader,
                Err(error) => return unread(error),
            };
            for mut group in reader.groups() {
                let mut sent = Ok(());
                let read = self.rows(&mut group).and_then(|rows| {
                    group.records(&rows, |record| {
                        if sent.is_ok()
                            && self.cutoff.admits(record.start, record.start)
                            && self.filter.passes(&record)
                        {
                            packer.push(&record);
                            if packer.bytes() > PIECE_BYTES {
                                sent = found.send(in_order(std::mem::take(&mut packer)));
                            }
                        }
                    })
                });
                sent.and_then(|()| read.or_else(unread))?;
            }
            Ok(())
        };
        if search().is_ok() && packer.bytes() > 0 {
            _ = found.send(in_order(packer));
        }
    }

    fn rows(&self, group: &mut Group) -> Result<Rows, Error> {
        let Filter { host, peer, name, .. } = self.filter;
        let (span, mut rows) = (group.span(), Rows::NONE);
        if !self.filter.meets(*span.start(), *span.end())
            || !self.cutoff.admits(*span.start(), *span.end())
        {
            return Ok(rows);
        }
        for [client, server] in [[host, peer], [peer, host]] {
            let ends = [(End::Client, client), (End::Server, server)];
            let mut ends = ends.into_iter().filter_map(|(end, hosts)| Some((end, (*hosts)?)));
            if ends.clone().all(|(end, hosts)| group.may_hold(end, &hosts)) {
                rows = rows.or(ends.try_fold(Rows::All, |rows, (end, hosts)| {
                    group.with_address(&rows, end, |addr| hosts.holds(addr))
                })?);
            }
        }
        if name.is_some() {
            rows = group.with_name(&rows, |name| self.filter.finds_name(name))?;
        }
        let Some(feed) = &self.feed else { return Ok(rows) };
        let among = |is_needed| if is_needed { &rows } else { const { &Rows::NONE } };
        let [for_prefixes, for_domains] =
            [feed.prefixes().next().is_some(), feed.domains().next().is_some()].map(among);
        let is_listed = |addr: Addr| feed.prefix_of(addr.into()).is_some();
        let by_server = group.with_address(for_prefixes, End::Server, is_listed)?;
        let by_name = group.with_name(for_domains, |name| feed.domain_of(name).is_some())?;
        let by_answer = group.with_answer(for_prefixes, is_listed)?;
        Ok(by_server.or(by_name).or(by_answer))
    }
}

fn in_order(packer: Packer) -> Piece {
    let (packed, mut sorted) = (packer.finish(), Packer::default());
    let mut records = Vec::from_iter(packed.iter());
    records.sort_by_key(|record| record.start);
    records.iter().for_each(|record| sorted.push(record));
    Piece::Flows(sorted.finish())
}
