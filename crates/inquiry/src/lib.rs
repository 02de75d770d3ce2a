//! Questions to the flow history, and their answers. An archiver and whoever asks it share these.

mod contacts;
mod covered;
mod filter;
mod wire;

pub use contacts::{Contact, Contacts};
pub use covered::{Covered, Unread, explain};
pub use filter::{Filter, is_answered};
pub use wire::{Only, Page, Piece, Progress, Question, Refusal, Reply, Request, Step};
