use crate::Target;

macro_rules! targets {
    ($($name:ident),*) => {
        pub const TARGETS: &[Target] =
            &[$(Target { name: stringify!($name), run: $name::run, seeds: $name::seeds }),*];
    };
}

mod batch;
mod capture_file;
mod checkpoint;
mod frames;
pub(crate) mod protocols;
mod quic;
mod rules;
mod spool;
mod store;

targets!(capture_file, frames, protocols, quic, rules, batch, checkpoint, store, spool);
