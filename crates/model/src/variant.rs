//! Designs to measure against, chosen by `SEINE_VARIANT`. They serve healthy runs only.

use std::sync::LazyLock;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Variant {
    /// The product.
    Analysed,
    /// `all-state`: flows live in the store too, and every packet is an update, sent in batches.
    AllState,
    /// `round-trip`: the same, but a worker waits for each update's commit before its next.
    RoundTrip,
    /// `five-tuple`: ports choose the shard too, so only a flow's own state stays there.
    FiveTuple,
}

static CHOSEN: LazyLock<Variant> =
    LazyLock::new(|| match std::env::var("SEINE_VARIANT").as_deref() {
        Ok("all-state") => Variant::AllState,
        Ok("round-trip") => Variant::RoundTrip,
        Ok("five-tuple") => Variant::FiveTuple,
        Ok("" | "analysed") | Err(_) => Variant::Analysed,
        Ok(other) => panic!("no variant is called {other}"),
    });

impl Variant {
    #[inline]
    pub fn is_chosen(self) -> bool {
        *CHOSEN == self
    }

    pub fn shares_flows() -> bool {
        Self::AllState.is_chosen() || Self::RoundTrip.is_chosen()
    }
}
