//! Seeded carrier-like traffic with planted attacks.
