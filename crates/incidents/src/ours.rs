//! The clients and victims that an alert has called ours. The block list never names one.

use seine_model::{Addr, SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::Id;
use crate::actor::digest;
use crate::shelves::Shelves;
use crate::view::{MAX_INCIDENTS, least_tenth};

/// Whether an alert has proved it, and the second of the last one.
type Worth = (bool, u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ours(Shelves);

impl Ours {
    pub fn has(&self, address: Addr) -> bool {
        self.worth_of(address).is_some()
    }

    fn worth_of(&self, address: Addr) -> Option<Worth> {
        let (known, worth): (Addr, _) = postcard::from_bytes(self.0.get(id_of(address))?).ok()?;
        (known == address).then_some(worth)
    }

    pub fn note(&mut self, address: Addr, is_proved: bool, time: Time) {
        self.raise((address, (is_proved, time / SECOND)));
    }

    pub fn raise(&mut self, (address, worth): (Addr, Worth)) {
        if self.0.len() >= MAX_INCIDENTS {
            let ranked = self.after(None).map(|(id, (_, worth))| (worth, id));
            least_tenth(ranked).into_iter().for_each(|id| self.0.remove(id));
        }
        if self.worth_of(address) < Some(worth) {
            self.0.put(id_of(address), &(address, worth));
        }
    }

    pub fn after(&self, id: Option<Id>) -> impl Iterator<Item = (Id, (Addr, Worth))> {
        self.0.after(id).filter_map(|(id, bytes)| Some((id, postcard::from_bytes(bytes).ok()?)))
    }
}

fn id_of(address: Addr) -> Id {
    Id(digest(&address))
}
