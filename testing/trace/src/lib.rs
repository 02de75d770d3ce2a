//! Seeded carrier-like traffic with planted attacks.
//!
//! A [`Spec`] describes a trace. Actors (`traffic`, `attacks`) write whole conversations (`talk`)
//! into a calendar of packets to come, and a [`Tap`] renders those that it sees (`wire`), one
//! slice of time after another. An actor is a function of the spec alone, so taps on different
//! machines agree without talking, and each runs only the actors whose packets pass it.
//!
//! ```
//! use seine_capture::{Frames, Next};
//!
//! let spec: seine_trace::Spec = "seed=7,rate=500,seconds=4,attacks=light".parse().unwrap();
//! assert!(matches!(spec.merged().next(), Ok(Next::Frame(_))));
//! assert!(spec.planted().iter().any(|planted| planted.rule == "address_scan"));
//! ```

mod attacks;
mod calendar;
mod chance;
mod flow;
mod hosts;
mod live;
mod load;
mod planted;
pub mod quic;
mod scene;
mod spec;
mod talk;
mod tap;
mod traffic;
mod wire;

pub use hosts::{OUR_NETWORK, OUR_PORT_BLOCKS};
pub use live::LiveTap;
pub use planted::{Expect, Planted, Verdict, check};
pub use spec::{Attacks, Encap, Load, Spec, SpecError};
pub use tap::Tap;
pub use wire::write_pcap;
