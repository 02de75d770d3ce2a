//! Tracks flows and turns packets into events.
