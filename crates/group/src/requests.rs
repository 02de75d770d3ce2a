//! What a replica does with its input: Raft's messages, and callers' requests.

use bytes::Bytes;
use seine_model::Role;

use super::ReplicaEnv;
use super::open::Open;
use crate::actor::{Handicaps, Input, Now, Outbox, Peer};
use crate::message::map::{Address, GroupId, KeeperId};
use crate::message::survey::Inspection;
use crate::message::wire::{self, Kind, Message, Path, Response, Route, Verb, WireError};
use crate::state_machine::{Caller, PUT_OFF, Rejection, StateMachine};
use crate::timers::PRESUMED_FOR;

impl<M: StateMachine> Open<M> {
    pub fn handle(&mut self, env: &ReplicaEnv, now: Now, input: Input, out: &mut dyn Outbox) {
        match input {
            Input::View(_) => return self.observe(env),
            Input::Handicaps(Handicaps {
                is_starved,
                lateness,
                input_wait,
                is_behind,
                steal,
                unheard,
            }) => {
                self.replica.set_input_wait(now.uptime, input_wait, is_behind);
                self.replica.set_steal(steal);
                self.replica.set_lateness(lateness);
                let voters = self.replica.status().voters;
                let in_reach = voters.iter().filter(|id| !unheard.contains(id)).count();
                // One that hears its leader but no majority would be handed the lead again and
                // again, and lose each election.
                let is_cut = (2..=voters.len() / 2).contains(&in_reach);
                return self.replica.set_unfit(is_starved || is_cut);
            }
            Input::Message {
                role: Role::Keeper,
                message: Message { kind: Kind::Raft(Route { from, .. }), body, .. },
                ..
            } => return self.replica.handle(now.uptime, from, body),
            Input::Message {
                connection,
                role,
                message: Message { kind: Kind::Request(Verb::Inspect, call), body, .. },
            } => {
                let (response, body) = match self.inspect(env, now, role, &body) {
                    Ok(seen) => (Response::Done, vec![wire::pack(&seen)]),
                    Err(Rejection(why)) => (Response::Denied(why), Vec::new()),
                };
                return Caller { connection, call }.respond(response, body, out);
            }
            Input::Message {
                connection,
                role,
                message: Message { kind: Kind::Request(verb, call), body, .. },
            } => {
                return self.request(
                    env,
                    now,
                    (Caller { connection, call }, role),
                    verb,
                    body,
                    out,
                );
            }
            Input::Lost(Peer::Keeper(ref address)) => {
                let keepers = env.view.map.keepers.iter();
                for (&id, _) in keepers.filter(|(_, keeper)| keeper.address == *address) {
                    self.replica.peer_down(now.uptime, id);
                }
            }
            _ => {}
        }
        if let Some(term) = &mut self.term {
            match input {
                Input::Lost(Peer::Caller(connection)) => {
                    M::caller_lost(&mut term.leader, connection)
                }
                input => term.calls.handle(now, input),
            }
        }
    }

    fn inspect(
        &mut self,
        env: &ReplicaEnv,
        now: Now,
        role: Role,
        body: &Bytes,
    ) -> Result<Inspection, Rejection> {
        let (mut lost, _): (Vec<KeeperId>, _) = wire::unpack(body)?;
        if !lost.is_empty() && role != Role::Operator {
            return Err(forbidden(role));
        }
        let status = self.replica.status();
        lost.retain(|keeper| status.waiting_for.contains(keeper));
        if !lost.is_empty() {
            tracing::warn!(group = %env.group, "rejoining without keepers that are presumed lost");
            self.replica.presume_lost(&lost);
            self.presumed_until = Some(now.uptime + PRESUMED_FOR);
        }
        Ok(Inspection::Replica(env.keeper, env.group, status.into()))
    }

    fn request(
        &mut self,
        env: &ReplicaEnv,
        now: Now,
        (caller, role): (Caller, Role),
        verb: Verb,
        body: Bytes,
        out: &mut dyn Outbox,
    ) {
        let role = match (role, caller.call.path) {
            (Role::Keeper, Path::For(_, role)) | (role, _) => role,
        };
        // Such a keeper looks for its own leader, or has heard of a new era first.
        if role == Role::Keeper
            && caller.call.heard.is_some_and(|it| !env.view.map.history.holds(it))
        {
            return caller.respond(Response::NotLeader { hint: None }, Vec::new(), out);
        }
        let leading = self.replica.leading();
        let Some(term) = self.term.as_mut().filter(|term| Some(term.number) == leading) else {
            let hint = self.leader_address(env);
            return caller.respond(Response::NotLeader { hint }, Vec::new(), out);
        };
        if term.waiting.holds(caller) {
            return;
        }
        // The caller is of a log that was lost, or has heard of a new era first. Control will say.
        let asks_control = env.group == GroupId::Control && verb != Verb::Command;
        let heard = caller.call.heard.filter(|_| !asks_control && role != Role::Keeper);
        if heard.is_some_and(|heard| !env.view.vouches_for(heard)) {
            return caller.respond(Response::NotLeader { hint: None }, Vec::new(), out);
        }
        let forbidden = || forbidden(role);
        let taken = match verb {
            Verb::Probe | Verb::Inspect => {
                if let Some(here) = env.view.map.address(env.keeper) {
                    caller.respond(
                        Response::Resend { to: here.clone(), via: Vec::new() },
                        Vec::new(),
                        out,
                    );
                }
                return;
            }
            Verb::Command => {
                wire::unpack(&body).map_err(Rejection::from).and_then(|(command, bulk)| {
                    M::permits_command(role, &command).then_some(()).ok_or_else(forbidden)?;
                    (M::TAKES_BULK || bulk.is_empty()).then_some(()).ok_or(WireError::Malformed)?;
                    self.machine.screen(&command)?;
                    self.machine.admit(&term.leader, &command)?;
                    if let Some(answer) =
                        self.machine.answer_at_once(&mut term.leader, now.uptime, &command)
                    {
                        if answer != PUT_OFF {
                            caller.respond(Response::Done, vec![answer], out);
                        }
                        return Ok(());
                    }
                    self.machine.inspect(&env.view.map.shape, &command, &bulk)?;
                    // A leader that is handing over drops proposals, and any drops one that was
                    // changed on its way. The caller's probe finds out.
                    if let Some(index) = self.replica.propose_enveloped(body, M::envelope(&command))
                    {
                        term.waiting.hold(caller);
                        term.proposers.insert(index, caller);
                        if M::GROUP_COMMIT {
                            term.group_commit
                                .add(now.uptime, (caller.connection, caller.call.port));
                        }
                    }
                    Ok(())
                })
            }
            Verb::Query => wire::unpack(&body).map_err(Rejection::from).and_then(|(query, _)| {
                M::permits_query(role, &query).then_some(()).ok_or_else(forbidden)?;
                term.waiting.hold(caller);
                if M::needs_quorum(&query)
                    && let Some(number) = self.replica.call_roll()
                {
                    term.unconfirmed.push_back((number, caller, query));
                    return Ok(());
                }
                let (leader, mut context) = term.context(env, now, &mut self.replica, 0, out);
                self.machine.query(leader, &mut context, caller, query)
            }),
        };
        if let Err(rejection) = taken {
            term.waiting.answer(caller, Err(rejection), out);
        }
    }

    pub fn leader_address(&self, env: &ReplicaEnv) -> Option<Address> {
        let leader = self.replica.leader().filter(|leader| *leader != env.keeper)?;
        env.view.map.address(leader).cloned()
    }
}

fn forbidden(role: Role) -> Rejection {
    let advice =
        "use the folder that `seine init` or `seine up` made, or get one from `seine grant`";
    Rejection(format!("a credential with the role {role:?} may not do this; {advice}"))
}
