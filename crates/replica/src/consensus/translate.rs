//! Between our messages and the library's, whose protobuf encoding is never used.

use raft::eraftpb::{self, EntryType, Message, MessageType};

use crate::{
    MemberId,
    encoding::serialize,
    position::{Entry, Position},
    wire::{Body, CampaignKind, RaftMessage},
};

pub fn to_raft_entry(index: u64, entry: Entry) -> eraftpb::Entry {
    let entry_type =
        if entry.is_membership { EntryType::EntryConfChange } else { EntryType::EntryNormal };
    let context = entry.envelope.map(|envelope| serialize(&envelope).into()).unwrap_or_default();
    let Entry { term, data, .. } = entry;
    eraftpb::Entry { entry_type, term, index, data, context, ..Default::default() }
}

pub fn from_raft_entry(entry: &eraftpb::Entry) -> Entry {
    let is_membership = entry.entry_type != EntryType::EntryNormal;
    let envelope = postcard::from_bytes(&entry.context).ok();
    Entry { term: entry.term, is_membership, data: entry.data.clone(), envelope }
}

/// A vote's commit index is left out, because the library would read the log to act on it.
pub fn to_raft(from: MemberId, to: MemberId, term: u64, step: RaftMessage) -> Message {
    let mut message = Message { from, to, term, ..Default::default() };
    message.msg_type = match step {
        RaftMessage::Append { previous, commit, entries } => {
            (message.index, message.log_term) = (previous.index, previous.term);
            message.commit = commit;
            let numbered = (previous.index + 1..).zip(entries);
            message.entries = numbered.map(|(index, entry)| to_raft_entry(index, entry)).collect();
            MessageType::MsgAppend
        }
        RaftMessage::Appended { index } => {
            message.index = index;
            MessageType::MsgAppendResponse
        }
        RaftMessage::AppendRejected { index, hint } => {
            (message.index, message.reject) = (index, true);
            (message.reject_hint, message.log_term) = (hint.index, hint.term);
            MessageType::MsgAppendResponse
        }
        RaftMessage::RequestVote { kind, last, .. } => {
            (message.index, message.log_term) = (last.index, last.term);
            if kind == CampaignKind::Transfer {
                message.context = raft::CAMPAIGN_TRANSFER.into();
            }
            match kind {
                CampaignKind::PreVote => MessageType::MsgRequestPreVote,
                CampaignKind::Election | CampaignKind::Transfer => MessageType::MsgRequestVote,
            }
        }
        RaftMessage::Vote { pre_vote, granted, .. } => {
            message.reject = !granted;
            match pre_vote {
                true => MessageType::MsgRequestPreVoteResponse,
                false => MessageType::MsgRequestVoteResponse,
            }
        }
    };
    message
}

/// None for the library's own appends, which `leader` sends in its place.
pub fn from_raft(message: Message) -> Option<(MemberId, Body)> {
    let Message { to, term, index, log_term, reject, .. } = message;
    let committed = Position { term: message.commit_term, index: message.commit };
    let last = Position { term: log_term, index };
    let campaign = |kind| RaftMessage::RequestVote { kind, last, committed };
    let vote = |pre_vote| RaftMessage::Vote { pre_vote, granted: !reject, committed };
    let step = match message.msg_type {
        MessageType::MsgAppendResponse if reject => RaftMessage::AppendRejected {
            index,
            hint: Position { term: log_term, index: message.reject_hint },
        },
        MessageType::MsgAppendResponse => RaftMessage::Appended { index },
        MessageType::MsgRequestPreVote => campaign(CampaignKind::PreVote),
        MessageType::MsgRequestVote if message.context.is_empty() => {
            campaign(CampaignKind::Election)
        }
        MessageType::MsgRequestVote => campaign(CampaignKind::Transfer),
        MessageType::MsgRequestPreVoteResponse => vote(true),
        MessageType::MsgRequestVoteResponse => vote(false),
        _ => return None,
    };
    Some((to, Body::Raft { term, step }))
}
