//! Decides how many lanes a node has and which shards each gets, and makes them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use onecopy_auth::Credential;
use onecopy_cluster::{ClusterFile, Vouching};
use onecopy_copy_log::{CopyLog, Owner};
use onecopy_net::{Inbox, LinkEvent, Links, NetError, Poller, Waker};
use onecopy_node_rules::{Node, NodeSettings, Shares};
use onecopy_os::{clock, random};
use onecopy_pool::{Budget, Pool, Reader};
use onecopy_protocol::settings::Population;
use onecopy_wire::frame::Caller;
use onecopy_wire::lanes::{KnownLanes, LaneTable, Route};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{NodeId, ServerId};

use crate::hub::{Parts, Runs};
use crate::runtime::{AnyFrames, Common, Runtime};
use crate::{Error, Options, Result};

/// A server that has not told its lanes by then is taken to have as many as the others.
const LANE_TABLE_TIMEOUT: Duration = Duration::from_millis(100);

/// What a node starts from.
pub(crate) struct Site<'a> {
    pub file: &'a ClusterFile,
    pub credential: &'a Credential,
    pub map: &'a ClusterMap,
    pub options: &'a Options,
    pub vouching: Arc<Vouching>,
}

impl Site<'_> {
    /// Also gives the pools for hits: by shard, or just one.
    pub fn build(
        &self,
        background: Waker,
        size_bell: SyncSender<()>,
        frames: impl FnOnce(Vec<Pool>, usize) -> io::Result<(Budget, Vec<Box<AnyFrames>>)>,
    ) -> Result<(Parts, Box<[Reader]>)> {
        let Self { file, credential, map, options, .. } = *self;
        let (shares, known) = self.plan().map_err(Error::system("make a poller"))?;
        let (count, shards) = (shares.count(), map.shards.len());
        let reserving = || Error::system("reserve memory for a cache of this size");
        let pools = Pool::in_lanes(count, options.frames(), shards).map_err(reserving())?;
        let of_shards = map.shards.iter().take(if count == 1 { 1 } else { shards });
        let readers = of_shards.map(|it| pools[usize::from(shares.of_shard(it.shard).0)].reader());
        let readers = readers.collect();
        let (budget, frames) = frames(pools, shards).map_err(reserving())?;

        let seed = NodeId(random::number());
        let (owner, volumes) =
            (Owner::Node(credential.holder().node_id(seed)), map.volumes.clone());
        let common = Common::new(
            (credential.clone(), seed),
            Arc::clone(&self.vouching),
            options,
            (&shares, volumes),
            background,
        );
        common.note_version(map.version);
        let common = Arc::new(common);
        let poller = Poller::new(Duration::ZERO).map_err(Error::system("make a poller"))?;
        let lane = |(lane, frames)| {
            let log =
                CopyLog::lane_from_env(owner, lane, count).map_err(Error::system("log copies"))?;
            let place = (shares.clone(), lane, known.clone());
            let node = Node::in_lane(map.clone(), self.settings(), frames, place);
            Ok(Runtime::new(Arc::clone(&common), file, node, &poller, log))
        };
        let lanes = frames.into_iter().enumerate().map(lane).collect::<Result<_>>()?;
        let runs = Runs::new(options.read_ahead.unwrap_or(file.read_ahead), options.frames());
        Ok((Parts { common, shares, lanes, budget, runs, poller, size_bell }, readers))
    }

    fn settings(&self) -> NodeSettings {
        let population = match self.credential.holder().is_read_only() {
            // No server would take its bytes.
            true => Population::Reload,
            false => self.options.population.unwrap_or(self.file.population),
        };
        let Options { timeout, ends_at_loss, .. } = *self.options;
        NodeSettings { population, timeout, ends_at_loss, ..NodeSettings::default() }
    }

    /// The shares, and what the servers have told of their lanes.
    fn plan(&self) -> io::Result<(Shares, KnownLanes)> {
        let (shards, most) = (&self.map.shards, self.options.most_lanes());
        let mut servers = BTreeSet::from_iter(shards.iter().map(|entry| entry.home[0]));
        if servers.len() >= most {
            // Each lane gets whole servers.
            servers.clear();
        }
        let known = ask((self.file, self.credential), &servers)?;
        let usual = servers.iter().map(|&server| known.of(server).count()).max().unwrap_or(1);
        let mut guessed = known.clone();
        for &server in servers.iter().filter(|&&server| !known.has_told(server)) {
            guessed.learn(server, LaneTable::deal(server, shards, usual));
        }
        Ok((Shares::deal(shards, &guessed, most), known))
    }
}

/// Dials a lane that no server has, which each answers with its table.
fn ask(
    (file, credential): (&ClusterFile, &Credential),
    servers: &BTreeSet<ServerId>,
) -> io::Result<KnownLanes> {
    let (mut poller, mut inbox) = (Poller::new(Duration::ZERO)?, Inbox::default());
    let (mut links, mut known) = (Links::new(&poller, credential.clone()), KnownLanes::default());
    let (node, label) = (NodeId::default(), String::new());
    let caller = Caller::Node { node, dial: 0, label, route: Route::NOWHERE };
    let entries =
        servers.iter().filter_map(|&id| Some((id, file.server(id).ok()?.address.as_str())));
    let dial = |(id, address)| links.dial(address, id, caller.clone(), id);
    let (mut open, give_up) = (entries.map(dial).count(), clock::now() + LANE_TABLE_TIMEOUT);
    while open > 0 && clock::now() < give_up {
        links.begin_round(poller.wait(give_up.min(links.deadline()))?);
        while let Some((_, server, event)) = links.next_event(&mut inbox) {
            open -= usize::from(matches!(event, LinkEvent::Closed(_)));
            if let LinkEvent::Closed(NetError::OtherLanes(table)) = event {
                known.learn(server, table);
            }
        }
        links.flush(clock::now());
    }
    Ok(known)
}
