//! A node's connections stop carrying what it sends, while it still hears the servers.

use std::thread;
use std::time::Duration;

use onecopy_chaos::Harm;
use onecopy_chaos::Party::{Heir, Library, Server};
use onecopy_chaos::mixed::{VOLUME, open_with};
use onecopy_client::{Options, Placement};
use onecopy_os::clock::now;
use onecopy_wire::BLOCK_SIZE;
use onecopy_wire::block::STRIPE_BLOCKS;

use crate::rig::Rig;

#[test]
fn a_node_that_nobody_hears_dials_again_though_a_tool_keeps_asking_it() {
    let rig = Rig::start(2);
    rig.cli.ok(&format!("volume create {VOLUME} --size 16MiB")).unwrap();
    let options = Options { lanes: Some(1), ..Options::default() };
    let open = |node| open_with(&rig.network.view_of(node), VOLUME, options.clone()).unwrap();
    let (volume, bystander) = (open(Library), open(Heir));
    let stripes = || (0..1024).step_by(STRIPE_BLOCKS as usize);
    let fill = |bytes: &[u8]| volume.write_many(stripes().map(|it| (it, bytes)), Placement::Keep);
    fill(&[1; BLOCK_SIZE]).unwrap();

    // It lasts until the writes have ended, so only new connections get them through.
    rig.network.harm(Harm::CutOlder(now()), |from, to| from == Library && matches!(to, Server(_)));
    let written = thread::scope(|scope| {
        let writes = scope.spawn(|| fill(&[2; BLOCK_SIZE]));
        while !writes.is_finished() {
            // Each waits for the node's answer, so the next starts beside it.
            scope.spawn(|| rig.cli.json(&format!("where {VOLUME} 0")));
            // A server that hears another node is not taken over.
            stripes().for_each(|it| drop(bystander.scan(1024 + it)));
            thread::sleep(Duration::from_millis(300));
        }
        writes.join().unwrap()
    });
    rig.network.heal();
    written.unwrap();
    assert_eq!(bystander.read(0).unwrap()[0], 2);
}
