//! Reads taps and capture files, and decodes their frames.
