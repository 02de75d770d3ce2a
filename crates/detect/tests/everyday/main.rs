//! A carrier's everyday traffic names nobody, and the attacks that resemble it are still named.

mod acquaintances;
mod cuts;
mod groups;
mod mobile_cores;
mod names;
mod nat64;
mod ours;
mod resolvers;
mod scene;
mod syn_proxies;
mod tunnels;
