//! A server's relay. It holds what arrives while its process is frozen, and dies with it.

use std::collections::BTreeMap;

use onecopy_wire::frame::Greeting;
use onecopy_wire::version::Build;
use onecopy_wire::{Member, ServerId};

use super::network::{End, Packet};
use crate::world::World;

/// Each end that the relay has, with the one that it passes bytes to.
#[derive(Default)]
pub struct Tunnels(BTreeMap<End, End>);

impl Tunnels {
    pub fn open(&mut self, world: &mut World, me: Member, caller: End, to: ServerId) {
        world.send(caller, &Greeting::Welcome(me, Build::THIS));
        let onward = world.dial_for(caller, to.into());
        [caller, onward].into_iter().for_each(|end| world.end_when_dead(end));
        self.0.extend([(caller, onward), (onward, caller)]);
    }

    pub fn has_end(&self, end: End) -> bool {
        self.0.contains_key(&end)
    }

    pub fn on_packet(&mut self, world: &mut World, end: End, packet: Packet) {
        let other = self.0[&end];
        if let Packet::Frame(bytes) = packet {
            return world.pass_on(other, bytes);
        }
        self.0.retain(|it, _| ![end, other].contains(it));
        world.close(end);
        world.close(other);
    }
}
