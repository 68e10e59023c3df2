//! A shrink asks for what is left a page at a time, so that no question holds a lane up.

use onecopy_client::{Placement, Request};
use onecopy_cluster::Control;
use onecopy_wire::frame::Caller;
use onecopy_wire::inspect::{Answer, PAGE, Query};
use onecopy_wire::{BlockAddr, ShardId, ZERO_BLOCK};

use crate::common::{TestCluster, eventually, pattern};
use crate::wire::Wire;

#[test]
fn discarded_blocks_end_a_page_and_hide_no_data_from_a_shrink() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1GiB").ok();
    let (volume, control) = (cluster.client(0).volume("db").unwrap(), Control::new(cluster.file()));
    let (map, shard) = (control.map().unwrap(), ShardId(0));
    let addr = |block| BlockAddr::new(volume.id(), block);
    let blocks = (128..).filter(|&block| map.locate(addr(block)).shard == shard);
    let mut blocks = Vec::from_iter(blocks.take(PAGE + 100));
    blocks.sort_by_key(|&block| (addr(block).region(), block));
    let page = pattern(0, 0);
    volume.write_many(blocks.iter().map(|&it| (it, &page[..])), Placement::Uncached).unwrap();
    let discards = blocks[..PAGE + 50].iter().map(|&block| Request::Discard(block));
    assert!(volume.batch(discards).iter().all(Result::is_ok));
    control.resize_volume(&control.volume("db").unwrap(), 128).unwrap();

    let volumes_revision = control.map().unwrap().volumes.revision;
    eventually("the primary answers", || {
        let primary = control.map().unwrap().shards[0].primary.unwrap().server;
        let mut tool = Wire::open(cluster.file(), primary, Caller::Admin);
        tool.send(&Query::PastEnd { shard, volume: volume.id(), volumes_revision, after: None });
        let Answer::Blocks { rows, last, .. } = tool.receive() else { return false };
        assert_eq!((rows.len(), last), (0, Some(addr(blocks[PAGE - 1]))));
        true
    });
    cluster.onecopy("volume resize db --size 1MiB --yes").ok();
    cluster.onecopy("volume resize db --size 1GiB").ok();
    let grown = cluster.client(0).volume("db").unwrap();
    assert!(grown.read_many(blocks).unwrap().iter().all(|page| **page == ZERO_BLOCK));
}
