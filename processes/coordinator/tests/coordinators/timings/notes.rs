//! The notes and leases of many servers, through their real links, for writes that come at a fixed rate.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use std::{env, thread};

use onecopy_cluster::{ClusterFile, Interest, MapLink, NoteReader};
use onecopy_map_rules::witness::Tally;
use onecopy_net::{Poller, Ready};
use onecopy_os::clock::now;
use onecopy_protocol::timing::{HEARTBEAT, TICK};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::notes::{Note, ShardNote};
use onecopy_wire::{ServerId, ShardId, Time, Version};

use super::{report, report_cpu};
use crate::harness::{Cluster, EVENTUALLY, eventually, start_link, takeover};

const WARM_UP: Duration = Duration::from_secs(3);
const MEASURED: Duration = Duration::from_secs(7);

fn setting(name: &str, usual: u32) -> u32 {
    env::var(name).map_or(usual, |it| it.parse().unwrap())
}

/// A write's wait runs from when it was due until a majority has witnessed it.
#[test]
#[ignore = "a measurement"]
fn writes_of_many_servers() {
    onecopy_net::socket::raise_open_files_limit().unwrap();
    let (count, threads) = (setting("SERVERS", 750), setting("THREADS", 15));
    let gap = Duration::from_secs(threads.into()) / setting("WRITES", 1_000_000);
    let cluster = Cluster::running(3, count as u16);
    let links = Vec::from_iter((0..count).map(|id| connect(&cluster.file, ServerId(id))));
    let shards = eventually("every shard has a primary", || {
        let shards = cluster.control.map().unwrap().shards;
        for entry in shards.iter().filter(|it| it.primary.is_none()) {
            let (_, link) = &links[entry.home[0].0 as usize];
            link.propose(link.mark().epoch, &[takeover(entry, 1)]);
        }
        shards.iter().all(|it| it.primary.is_some()).then_some(shards)
    });
    let waits = thread::scope(|scope| {
        let shares = links.chunks(count.div_ceil(threads) as usize);
        let running = Vec::from_iter(shares.map(|it| scope.spawn(|| generate(it, &shards, gap))));
        thread::sleep(WARM_UP);
        report_cpu(&cluster);
        Vec::from_iter(running.into_iter().flat_map(|it| it.join().unwrap()))
    });
    report(
        &format!("{} writes a second", waits.len() as u64 / MEASURED.as_secs()),
        waits.into_iter(),
    );
}

fn connect(file: &ClusterFile, id: ServerId) -> (ServerId, MapLink) {
    let link = start_link(file, Interest::Server(id), drop);
    link.on_promise(|_, _| {});
    link.first_map(EVENTUALLY).unwrap();
    (id, link)
}

/// Returns the wait of each write that was due in the measured time.
fn generate(links: &[(ServerId, MapLink)], shards: &[ShardEntry], gap: Duration) -> Vec<Duration> {
    let mut poller = Poller::new(Duration::ZERO).unwrap();
    let mut servers = Vec::from_iter((0..).zip(links).map(|(at, link)| {
        let reader = NoteReader { poller: poller.waker(), first_key: at * NoteReader::KEYS };
        Server::new(link, reader, shards)
    }));
    let (mut next_write, mut next_tick, count) = (now(), now(), servers.len());
    let measured = next_write + WARM_UP..next_write + WARM_UP + MEASURED;
    let mut turns = (0..count).cycle();
    while next_write < measured.end || servers.iter().any(Server::is_waiting) {
        let round = now();
        while next_write <= round.min(measured.end) {
            servers[skewed(count)].write(next_write);
            next_write = next_write + gap;
        }
        servers.iter().for_each(|it| it.link.release_notes(&it.reader));
        while next_tick <= round {
            servers[turns.next().unwrap()].tick();
            next_tick = next_tick + TICK / count as u32;
        }
        for ready in poller.wait(round + gap).unwrap() {
            servers[ready.key as usize / usize::from(NoteReader::KEYS)].read(ready);
        }
    }
    let ended = servers.into_iter().flat_map(|it| it.ended);
    ended.filter(|(due, _)| measured.contains(due)).map(|(due, end)| end - due).collect()
}

/// The first gets twice its share, and the last next to none.
fn skewed(count: usize) -> usize {
    rand::random_range(0..count).min(rand::random_range(0..count))
}

struct Server<'a> {
    link: &'a MapLink,
    reader: Arc<NoteReader>,
    /// With the shards that it mirrors.
    heartbeat: Note,
    led: BTreeMap<ShardId, Shard>,
    /// When each write was due, and when it had its witness.
    ended: Vec<(Time, Time)>,
}

struct Shard {
    note: ShardNote,
    waiting: VecDeque<(Version, Time)>,
    tally: Tally,
}

impl<'a> Server<'a> {
    fn new((id, link): &'a (ServerId, MapLink), reader: NoteReader, shards: &[ShardEntry]) -> Self {
        let at = |place: usize| shards.iter().filter(move |it| it.home[place] == *id);
        let part =
            |it: &ShardEntry, position| ShardNote { shard: it.shard, term: it.term, position };
        let led = at(0).map(|it| {
            let (waiting, tally) = Default::default();
            (it.shard, Shard { note: part(it, Some(it.start)), waiting, tally })
        });
        let heartbeat = Note {
            author: at(0).find_map(|it| it.primary).unwrap(),
            epoch: link.mark().epoch,
            asked: now(),
            shards: at(1).map(|it| part(it, None)).collect(),
        };
        Self { link, reader: reader.into(), heartbeat, led: led.collect(), ended: Vec::new() }
    }

    fn is_waiting(&self) -> bool {
        self.led.values().any(|it| !it.waiting.is_empty())
    }

    fn write(&mut self, due: Time) {
        let at = skewed(self.led.len());
        let shard = self.led.values_mut().nth(at).unwrap();
        shard.note.position = shard.note.position.map(Version::next);
        shard.waiting.extend(shard.note.position.map(|it| (it, due)));
        let note = shard.note;
        self.link.gather_note(Note { asked: now(), shards: vec![note], ..self.heartbeat });
    }

    fn tick(&mut self) {
        if now() - self.heartbeat.asked > HEARTBEAT - TICK / 2 {
            self.heartbeat.asked = now();
            let mut note = self.heartbeat.clone();
            note.shards.extend(self.led.values().map(|it| it.note));
            self.link.ask_lease(note);
        }
    }

    fn read(&mut self, ready: &Ready) {
        for promise in self.link.read_answers(&self.reader, ready) {
            for part in &promise.shards {
                let (shard, now) = (self.led.get_mut(&part.taken.shard).unwrap(), now());
                let witnessed = shard.tally.count(now, &promise, part).and_then(|it| it.position);
                let done = shard.waiting.partition_point(|&(it, _)| Some(it) <= witnessed);
                self.ended.extend(shard.waiting.drain(..done).map(|(_, due)| (due, now)));
            }
        }
    }
}
