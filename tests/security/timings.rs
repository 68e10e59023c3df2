//! Measurements: `cargo test --release --test security -- --ignored --nocapture`.

use std::thread;
use std::time::{Duration, Instant};

use onecopy_net::admin::ServerClient;
use onecopy_net::{Inbox, LinkEvent, Links, Poller};
use onecopy_os::clock;
use onecopy_wire::ServerId;
use onecopy_wire::inspect::{Answer, Query};

use crate::common::{PATIENCE, TestCluster};
use crate::wire::node;

const DIALS: u64 = 250;

/// Dials server 0 as that many nodes at once, and returns when all are in.
fn dial_all(cluster: &TestCluster, dial: u64) {
    let (file, mut inbox) = (cluster.file(), Inbox::default());
    let mut poller = Poller::new(Duration::ZERO).unwrap();
    let mut links = Links::new(&poller, file.client_credential().unwrap());
    for id in 0..DIALS {
        links.dial(file.servers[0].address.as_str(), ServerId(0), node(id, dial), ());
    }
    let mut missing = DIALS;
    while missing > 0 {
        links.begin_round(poller.wait(links.deadline()).unwrap());
        while let Some((_, (), event)) = links.next_event(&mut inbox) {
            assert!(matches!(event, LinkEvent::Connected(_)), "{event:?}");
            missing -= 1;
        }
        links.flush(clock::now());
    }
}

#[test]
#[ignore = "a measurement"]
fn a_crowd_dials_one_server() {
    let cluster = TestCluster::start(2);
    let (address, credential) =
        (&cluster.file().servers[0].address, cluster.file().client_credential());
    let tool = ServerClient::connect(address.as_str(), ServerId(0), &credential.unwrap(), PATIENCE);
    let mut tool = tool.unwrap();
    for dial in 1..=7 {
        let mut cpu = || match tool.ask(&Query::Status).unwrap() {
            Answer::Status(status) => status.cpu_micros,
            other => panic!("{other:?}"),
        };
        let before = cpu();
        dial_all(&cluster, dial * 2);
        let each = (cpu() - before) / DIALS;

        let (started, mut longest) = (Instant::now(), Duration::ZERO);
        thread::scope(|scope| {
            let crowd = scope.spawn(|| dial_all(&cluster, dial * 2 + 1));
            while !crowd.is_finished() {
                let asked = Instant::now();
                tool.ask(&Query::Versions(Vec::new())).unwrap();
                longest = longest.max(asked.elapsed());
            }
        });
        let all = started.elapsed();
        println!(
            "{each} us of the server's CPU each; all in {all:.0?}; longest wait {longest:.1?}"
        );
    }
}
