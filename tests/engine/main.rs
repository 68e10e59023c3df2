//! The library's engine mode against real clusters.

#[path = "../common/mod.rs"]
mod common;

mod attachment;
mod calls;
mod load;
mod sealed_pages;

use common::{TestCluster, eventually, pattern};
use onecopy_client::{
    Access, BLOCK_SIZE, Block, EngineOptions, EngineVolume, Grant, Options, Result, Source, Volume,
};
use onecopy_cluster::Control;
use onecopy_inspect::Tier;
use onecopy_wire::{BlockAddr, VolumeId};

const BLOCKS: u64 = 2048;
const NAME: &str = "data";

/// Three servers with one empty volume.
struct Setup {
    cluster: TestCluster,
    volume: VolumeId,
}

impl Setup {
    fn new() -> Self {
        let cluster = TestCluster::start(3);
        let control = Control::new(cluster.file());
        let made = control.create_volume(NAME, BLOCKS).unwrap();
        let volume = control.set_compression(&made, true).unwrap().id;
        Self { cluster, volume }
    }

    fn open(&self, access: Access) -> Result<EngineVolume> {
        // Several on any machine.
        let node = Options { lanes: Some(3), ..Options::default() };
        let options = EngineOptions { access, node, on_recall: None };
        EngineVolume::open(self.cluster.file(), NAME, options)
    }

    /// The volume, through a new node with a pool.
    fn pool(&self) -> Volume {
        self.cluster.client(1 << 20).volume(NAME).unwrap()
    }

    #[track_caller]
    fn expect_copies(&self, block: u64, tiers: &[Tier]) {
        self.cluster.expect_copies(BlockAddr::new(self.volume, block), tiers);
    }
}

fn content(block: u64, round: u32) -> Block {
    pattern(block, round).try_into().unwrap()
}

/// Takes a block until it is granted. Tells its bytes and where the last take found them.
fn take(engine: &EngineVolume, block: u64) -> (Grant, Block, Source) {
    let (mut buffer, mut taken) = ([0; BLOCK_SIZE], None);
    eventually("the block is granted", || {
        let answer = engine.take(block, &mut buffer).unwrap();
        taken = answer.grant.zip(answer.page.map(|page| page.source()));
        taken.is_some()
    });
    taken.map(|(grant, source)| (grant, buffer, source)).unwrap()
}
