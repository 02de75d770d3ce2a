//! Where frames belong, for those who judge them before they are accepted.

use seine_batch::Sharder;
use seine_capture::{Frame, Headers, Source, Zones};
use seine_detect::{Group, Grouper};
use seine_model::{BURST, Packet, Places, places, with_wide_vectors};

use crate::message::map::ShardId;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Route {
    pub shard: ShardId,
    pub group: Group,
    /// It may complete a tunnel's datagram, and so belong elsewhere.
    pub is_fragment: bool,
}

pub struct Router {
    sharder: Sharder,
    grouper: Grouper,
    zones: Zones,
    headers: Box<Headers>,
}

impl Router {
    pub fn new(sharder: Sharder, grouper: Grouper, zones: Zones) -> Self {
        Self { sharder, grouper, zones, headers: Headers::new() }
    }

    /// Those of at most a burst of frames.
    pub fn route(&mut self, burst: &[Frame]) -> [Route; BURST] {
        let Self { sharder, grouper, zones, headers } = self;
        headers.decode(burst, *zones);
        let (mut shards, mut groups) = ([0; BURST], [0; BURST]);
        with_wide_vectors(
            #[inline(always)]
            || {
                for place in places(burst.len()) {
                    let (a, b) = headers.pair(place);
                    shards[place] = u64::from(sharder.shard(a, b));
                    groups[place] = u64::from(grouper.group(Some((a, b))));
                }
            },
        );
        let mut routes = std::array::from_fn(|place| Route {
            shard: shards[place] as ShardId,
            group: groups[place] as Group,
            is_fragment: false,
        });
        for place in Places::all(burst.len()) - headers.plain {
            routes[place] = self.peek(&burst[place]).0;
        }
        routes
    }

    /// Those of the last burst.
    pub fn headers(&self) -> &Headers {
        &self.headers
    }

    /// The packet that a frame shows.
    pub fn packet<'a>(&self, frame: &Frame<'a>) -> Option<Packet<'a>> {
        Source::peek(frame, self.zones)
    }

    /// A frame's route, and the packet that it shows.
    pub fn peek<'a>(&self, frame: &Frame<'a>) -> (Route, Option<Packet<'a>>) {
        let packet = self.packet(frame);
        (self.route_of(packet.as_ref()), packet)
    }

    /// A frame without a packet goes to the first shard.
    pub fn route_of(&self, packet: Option<&Packet>) -> Route {
        let pair = packet.map(|packet| (packet.src, packet.dst));
        Route {
            shard: pair.map_or(0, |(a, b)| self.sharder.shard(a, b)),
            group: self.grouper.group(pair),
            is_fragment: packet.is_some_and(|packet| packet.fragment.is_some()),
        }
    }
}

#[test]
fn a_bursts_routes_are_those_of_its_frames() {
    use seine_capture::Frames;
    let mut router = Router::new(Sharder::new(1, 7), Grouper::new(2), Zones::Both);
    let mut checked = 0;
    for mix in ["carrier", "encap=vxlan"] {
        let spec = format!("seed=1,rate=20k,seconds=1,{mix}").parse::<seine_trace::Spec>().unwrap();
        let tap: &mut dyn Frames = &mut spec.merged();
        let check = |burst: &mut [Frame]| {
            let routes = router.route(burst);
            assert!(burst.iter().zip(routes).all(|(frame, route)| router.peek(frame).0 == route));
            checked += burst.len();
            None::<(usize, ())>
        };
        seine_capture::offer_bursts(tap, usize::MAX, check).unwrap();
    }
    assert!(checked > 20_000, "{checked}");
}
