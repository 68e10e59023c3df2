//! An attached engine whose cache is larger than its credential's allowance of grants.

use onecopy_client::{
    Access, BLOCK_SIZE, EngineOptions, EngineRequest, EngineVolume, Options, Placement,
};
use onecopy_cluster::Control;
use onecopy_inspect::Tier;
use onecopy_wire::BlockAddr;

use crate::common::{PATIENCE, eventually, pattern};
use crate::crowds::ALLOWANCE;
use crate::{cluster_with_volumes, file_for, issue};

fn claim_all(engine: &EngineVolume, blocks: impl Iterator<Item = u64>) {
    let mut queue = engine.queue(1024).unwrap();
    for block in blocks {
        if queue.is_full() {
            queue.wait(PATIENCE).unwrap().result.unwrap();
        }
        queue.submit(block, EngineRequest::Claim(block)).unwrap();
    }
    while queue.in_flight() > 0 {
        queue.wait(PATIENCE).unwrap().result.unwrap();
    }
}

#[test]
fn an_engine_past_its_allowance_goes_on_and_has_no_block_twice() {
    let cluster = cluster_with_volumes();
    cluster.onecopy("volume create thin --size 16TiB").ok();
    let file = file_for(&cluster, &issue(&cluster, "node engine --volumes thin").0);
    let node = Options { cache: 4 << 30, timeout: PATIENCE, ..Options::default() };
    let options = EngineOptions { access: Access::Exclusive, node, on_recall: None };
    let engine = EngineVolume::open(&file, "thin", options).unwrap();
    let map = Control::new(&file).map().unwrap();
    let addr = |block| BlockAddr::new(map.volumes.named("thin").unwrap().id, block);
    let shard = |block| map.locate(addr(block)).shard;
    let mut blocks = (0..).filter(|&block| shard(block) == shard(0));
    claim_all(&engine, blocks.by_ref().take(ALLOWANCE));

    // A failover on a slow host frees the grants, and leaves none out for a moment.
    let (mut buffer, mut block) = ([1; BLOCK_SIZE], 0);
    eventually("an unwritten block is only lent, and granted once it is written", || {
        claim_all(&engine, blocks.by_ref().take(ALLOWANCE / 64));
        block = blocks.next().unwrap();
        let lent = engine.take(block, &mut buffer).unwrap();
        assert!(buffer == [0; BLOCK_SIZE]);
        let copies = onecopy_inspect::locate(cluster.file(), addr(block)).copies;
        assert!(copies.iter().all(|it| it.tier != Tier::Ram), "it is held twice");
        let written = engine.write(block, &pattern(block, 1), Placement::Keep).unwrap();
        lent.grant.is_none() && written.grant.is_some()
    });
    engine.take(block, &mut buffer).unwrap();
    assert!(buffer[..] == pattern(block, 1));
}
