//! The block list as a firewall reads it.

use std::str::FromStr;

use seine_incidents::Blocked;

pub const DEFAULT_BLOCK_FOR: &str = "1h";

#[derive(Clone, Copy, Default)]
pub enum BlockFormat {
    #[default]
    Plain,
    Nft,
}

impl FromStr for BlockFormat {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "plain" => Ok(Self::Plain),
            "nft" => Ok(Self::Nft),
            _ => Err("give plain or nft"),
        }
    }
}

impl BlockFormat {
    pub fn print(self, list: &[Blocked]) -> String {
        match self {
            Self::Plain => list.iter().map(|it| format!("{}\n", it.address)).collect(),
            Self::Nft => format!("add table inet seine\n{}{}", nft_set(4, list), nft_set(6, list)),
        }
    }
}

/// `nft -f` replaces its elements in one transaction, and leaves the table's chains alone.
fn nft_set(version: u8, list: &[Blocked]) -> String {
    let set = format!("inet seine blocked_v{version}");
    let mut text =
        format!("add set {set} {{ type ipv{version}_addr; flags timeout; }}\nflush set {set}\n");
    for Blocked { address, seconds_left, .. } in
        list.iter().filter(|it| it.address.is_v4() == (version == 4))
    {
        let (days, seconds) = (seconds_left / 86_400, seconds_left % 86_400);
        let days = if days > 0 { format!("{days}d") } else { String::new() };
        text += &format!("add element {set} {{ {address} timeout {days}{seconds}s }}\n");
    }
    text
}
