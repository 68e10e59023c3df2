//! A node that speaks the wire format by hand.

use onecopy_cluster::{ClusterFile, Control};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::session::{Action, Failure, LeasedGrant, Reply, Request, ToNode, ToServer};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, Time};

use crate::common::eventually;
use crate::wire::{Wire, node};

/// Its requests are about block 0 of one volume.
pub struct RawNode {
    pub wire: Wire,
    pub map: ClusterMap,
    pub addr: BlockAddr,
}

impl RawNode {
    pub fn connect(file: &ClusterFile, volume: &str) -> Self {
        let map = Control::new(file).map().unwrap();
        let addr = BlockAddr::new(map.volumes.named(volume).unwrap().id, 0);
        let primary = map.locate(addr).primary.unwrap().server;
        let wire = Wire::open_for(file, primary, map.locate(addr).shard, node(rand::random(), 1));
        Self { wire, map, addr }
    }

    /// Repeats a request until it is answered, and gives the grant or the failure.
    pub fn ask(&mut self, action: Action<'_>) -> Result<Option<LeasedGrant>, Failure> {
        let (addr, term) = (self.addr, self.map.locate(self.addr).term);
        let volumes_revision = self.map.volumes.revision;
        let request = Request { id: 1, addr, term, volumes_revision, generation: None, action };
        let mut answer = None;
        eventually("an answer", || {
            self.wire.send(&ToServer::Request(request));
            loop {
                let body = self.wire.next_body().unwrap();
                let message = ClusterVersion::NEWEST.decode(&body).unwrap();
                if let ToNode::Challenge { id, addr } = message {
                    self.wire.send(&ToServer::Answer { id, addr, is_wanted: true });
                }
                let ToNode::Reply { grant, reply, .. } = message else { continue };
                answer = match reply {
                    Reply::Busy => return false,
                    Reply::Failed(failure) => Some(Err(failure)),
                    _ => Some(Ok(grant)),
                };
                return true;
            }
        });
        answer.unwrap()
    }

    /// Returns once the server has handled all that was sent.
    pub fn sync(&mut self) {
        self.wire.send(&ToServer::Renew { asked: Time(1), volumes_revision: 0 });
        while !matches!(
            ClusterVersion::NEWEST.decode(&self.wire.next_body().unwrap()),
            Ok(ToNode::Renewed { .. })
        ) {}
    }
}
