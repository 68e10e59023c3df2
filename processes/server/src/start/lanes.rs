//! Builds a server's lanes, once it has its store and the map.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};

use onecopy_auth::Credential;
use onecopy_cluster::{ClusterFile, NoteReader};
use onecopy_copy_log::CopyLog;
use onecopy_net::{Links, Poller, Waker};
use onecopy_os::{LeaseClock, clock};
use onecopy_server_rules::{Arena, Server, ServerIo};
use onecopy_store::Tiers;
use onecopy_wire::map::ClusterMap;

use crate::ServerError;
use crate::floors::Positions;
use crate::lane::{FIRST_NOTE_KEY, Lane, Machine};
use crate::mail::{Letter, News, ToFront};
use crate::network::Network;
use crate::partners::Partners;
use crate::process::Process;

/// What one lane has of its own before the store is open.
pub struct Parts {
    pub poller: Poller,
    pub letters: Receiver<Letter>,
    pub arena: Arena,
    pub copy_log: Option<CopyLog>,
}

/// What all are built from.
pub struct Site<'a> {
    pub process: &'a Arc<Process>,
    pub file: &'a ClusterFile,
    pub map: &'a ClusterMap,
    pub credential: &'a Credential,
    pub to_front: (Sender<(usize, News)>, Waker),
}

impl Site<'_> {
    pub fn build(
        &self,
        parts: Vec<Parts>,
        store: Tiers,
        unwitnessed: &Positions,
    ) -> Result<Vec<Lane>, ServerError> {
        self.process.route_promises();
        self.process.route_judgements();
        let table = &self.process.table;
        let stores = store.into_lanes(table.count(), |shard| table.lane_of(shard).0.into())?;
        let mut lanes = Vec::new();
        for (id, (parts, mut store)) in table.lanes().zip(parts.into_iter().zip(stores)) {
            let (process, me) = (Arc::clone(self.process), self.process.me);
            let mut partners = Partners::new(me, (id, table.clone()), self.file.clone());
            partners.learn_servers(&self.map.servers);
            let links = Links::new(&parts.poller, self.credential.clone());
            let mut net = Network {
                note_reader: Arc::new(NoteReader {
                    poller: parts.poller.waker(),
                    first_key: FIRST_NOTE_KEY,
                }),
                partners_wait: None,
                has_held: false,
                may_release_notes: false,
                lane: id,
                links,
                partners,
                process,
                copy_log: parts.copy_log,
            };
            let mut io = ServerIo { now: clock::now(), net: &mut net, disk: &mut store };
            let settings = self.file.server_settings();
            let mut server =
                Server::new(&mut io, me, (id, table.clone()), self.map, settings, parts.arena);
            unwitnessed.iter().for_each(|(&shard, &position)| server.recall(shard, position));
            for entry in self.map.shards.iter().filter(|it| table.lane_of(it.shard) == id) {
                if let Some(list) = self.process.ram_lists.load(me.server, entry) {
                    server.recall_ram(entry.shard, list);
                }
            }
            server.claim_ram(&mut self.process.ram_pool.lock());
            let machine = Machine { server, net, store, lease_clock: LeaseClock::default() };
            let (news, waker) = self.to_front.clone();
            let to_front = ToFront { lane: id.0.into(), news, waker };
            lanes.push(Lane::new(machine, parts.poller, parts.letters, to_front)?);
        }
        lanes.iter_mut().for_each(Lane::take_first_ram);
        Ok(lanes)
    }
}
