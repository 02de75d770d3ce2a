//! The newest alerts in a form that can be scanned in milliseconds: a few numbers each, and their
//! text end to end. Evidence stays in the log.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Write;
use std::net::{IpAddr, SocketAddr};

use memchr::memmem::Finder;
use seine_cluster::SavedAlert;
use seine_model::Time;
use serde::{Deserialize, Serialize};

use super::Filter;

pub(super) const MAX_ALERTS: u64 = 2_000_000;
const MAX_TEXT_BYTES: usize = 192 << 20;
/// Alerts are dropped a block at a time.
const BLOCK_ALERTS: usize = 8_192;
const MAX_LIMIT: usize = 500;
const MAX_WORDS: usize = 8;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Search {
    /// Words that must all be in the subject, the addresses or the rule's name, in any case.
    q: String,
    /// This or worse; 1 is the worst.
    severity: Option<u8>,
    /// Lists only alerts below this offset.
    before: Option<u64>,
    limit: Option<usize>,
}

impl Search {
    pub const NAMES: [&str; 4] = ["q", "severity", "before", "limit"];
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Found {
    /// The offsets that were searched.
    pub from: u64,
    pub to: u64,
    pub matches: u64,
    /// What each rule would match if no rule were chosen.
    by_rule: BTreeMap<String, u64>,
    /// Newest first.
    alerts: Vec<Summary>,
}

#[derive(Debug, Serialize)]
struct Summary {
    offset: u64,
    time_ms: u64,
    rule: String,
    title: String,
    severity: u8,
    subject: String,
    client: String,
    server: String,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Clone)]
struct Kind {
    rule: String,
    title: String,
    severity: u8,
}

struct Row {
    time: Time,
    kind: u32,
    text_end: u32,
}

/// Alerts with consecutive offsets.
#[derive(Default)]
struct Block {
    first: u64,
    rows: Vec<Row>,
    /// For each row: the client, the server and the subject, each followed by a tab.
    text: String,
}

impl Block {
    fn fields(&self, row: usize) -> [&str; 3] {
        let start = row.checked_sub(1).map_or(0, |before| self.rows[before].text_end);
        let mut fields = self.text[start as usize..self.rows[row].text_end as usize].split('\t');
        std::array::from_fn(|_| fields.next().unwrap_or_default())
    }

    /// Sets `bit` for each row that holds the word.
    fn mark(&self, lower_text: &[u8], word: &Finder, bit: u8, marks: &mut [u8]) {
        let (mut row, mut from) = (0, 0);
        while let Some(at) = word.find(&lower_text[from..]) {
            row += self.rows[row..]
                .iter()
                .take_while(|row| row.text_end as usize <= from + at)
                .count();
            marks[row] |= bit;
            from = self.rows[row].text_end as usize;
        }
    }
}

#[derive(Default)]
pub(super) struct Index {
    kinds: Vec<Kind>,
    kind_numbers: BTreeMap<Kind, u32>,
    blocks: VecDeque<Block>,
}

impl Index {
    pub fn end(&self) -> u64 {
        self.blocks.back().map_or(0, |block| block.first + block.rows.len() as u64)
    }

    pub fn push(&mut self, SavedAlert { offset, alert, .. }: SavedAlert) {
        if offset != self.end() || self.blocks.back().is_none_or(|b| b.rows.len() == BLOCK_ALERTS) {
            self.begin_block(offset);
        }
        let kind = Kind { rule: alert.rule, title: alert.signature, severity: alert.severity };
        let kind = *self.kind_numbers.entry(kind).or_insert_with_key(|kind| {
            self.kinds.push(kind.clone());
            self.kinds.len() as u32 - 1
        });
        let (block, flow) = (self.blocks.back_mut().expect("one was begun"), alert.endpoints);
        for (address, port) in [(flow.client, flow.client_port), (flow.server, flow.server_port)] {
            let _ = match port {
                0 => write!(block.text, "{}\t", IpAddr::from(address)),
                port => write!(block.text, "{}\t", SocketAddr::new(address.into(), port)),
            };
        }
        block.text.extend([&alert.subject, "\t"]);
        block.rows.push(Row { time: alert.time, kind, text_end: block.text.len() as u32 });
    }

    fn begin_block(&mut self, first: u64) {
        self.blocks.back_mut().into_iter().for_each(|full| full.text.shrink_to_fit());
        while self.blocks.len() > MAX_ALERTS as usize / BLOCK_ALERTS + 1
            || self.blocks.iter().map(|block| block.text.len()).sum::<usize>() > MAX_TEXT_BYTES
        {
            self.blocks.pop_front();
        }
        self.blocks.push_back(Block { first, ..Block::default() });
    }

    pub fn search(&self, filter: &Filter, search: &Search) -> Found {
        let query = search.q.to_ascii_lowercase();
        let words: Vec<_> = query.split_whitespace().take(MAX_WORDS).map(Finder::new).collect();
        let all_words = ((1u16 << words.len()) - 1) as u8;
        let kinds: Vec<_> =
            self.kinds.iter().map(|kind| kind.judge(filter, search, &words)).collect();
        let limit = search.limit.unwrap_or(100).min(MAX_LIMIT);
        let from = self.blocks.front().map_or(0, |block| block.first);
        let mut found = Found { from, to: self.end(), ..Found::default() };
        let mut counts = vec![0; kinds.len()];
        for block in self.blocks.iter().rev() {
            let mut marks = vec![0; block.rows.len()];
            if !words.is_empty() {
                let lower_text = block.text.as_bytes().to_ascii_lowercase();
                for (nth, word) in words.iter().enumerate() {
                    block.mark(&lower_text, word, 1 << nth, &mut marks);
                }
            }
            for (nth, row) in block.rows.iter().enumerate().rev() {
                let (kind, offset) = (&kinds[row.kind as usize], block.first + nth as u64);
                if kind.severe_enough
                    && marks[nth] | kind.words == all_words
                    && filter.passes_time(row.time)
                    && (filter.subject.is_none() || filter.passes_subject(block.fields(nth)[2]))
                {
                    counts[row.kind as usize] += 1;
                    found.matches += u64::from(kind.chosen);
                    let listed = kind.chosen && search.before.is_none_or(|before| offset < before);
                    if listed && found.alerts.len() < limit {
                        found.alerts.push(self.summary(block, nth));
                    }
                }
            }
        }
        for (kind, count) in self.kinds.iter().zip(counts).filter(|(_, count)| *count > 0) {
            *found.by_rule.entry(kind.rule.clone()).or_default() += count;
        }
        found
    }

    fn summary(&self, block: &Block, nth: usize) -> Summary {
        let (row, offset) = (&block.rows[nth], block.first + nth as u64);
        let Kind { rule, title, severity } = self.kinds[row.kind as usize].clone();
        let [client, server, subject] = block.fields(nth).map(String::from);
        let time_ms = row.time / 1_000_000;
        Summary { offset, time_ms, rule, title, severity, subject, client, server }
    }
}

/// What a search makes of one kind of alert.
struct Judged {
    chosen: bool,
    severe_enough: bool,
    /// A bit for each word that its name or title holds.
    words: u8,
}

impl Kind {
    fn judge(&self, filter: &Filter, search: &Search, words: &[Finder]) -> Judged {
        let names = format!("{} {}", self.rule, self.title).to_ascii_lowercase();
        let holds = words.iter().map(|word| u8::from(word.find(names.as_bytes()).is_some()));
        Judged {
            chosen: filter.passes_rule(&self.rule),
            severe_enough: search.severity.is_none_or(|least| self.severity <= least),
            words: holds.enumerate().map(|(nth, holds)| holds << nth).sum(),
        }
    }
}
