//! A gateway fails its client, and the next one on its socket does not take that back.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use rustix::process::Signal;

use crate::common::gateway::{Gateway, NbdClient, READ, WRITE};
use crate::common::{TestCluster, eventually};
use crate::{User, Way, check, check_restore};

/// The tools refuse a volume that is attached, so only a loss meets one that is not `SHARED`.
struct Disk<const SHARED: bool> {
    gateway: Gateway,
    client: NbdClient,
}

impl<const SHARED: bool> Disk<SHARED> {
    /// Reads or writes the first byte. Unlike the client's own calls, it outlasts a hang-up.
    fn call(&mut self, command: u16, data: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let (stream, mut reply) = (&mut self.client.0, [0; 16]);
        let header =
            [&0x2560_9513_u32.to_be_bytes()[..], &u32::from(command).to_be_bytes(), &[0; 19]];
        stream.write_all(&[&header.concat()[..], &[1], data].concat())?;
        stream.read_exact(&mut reply)?;
        if reply[4..8] != [0; 4] {
            return Ok(None);
        }
        let mut read = vec![0; 1 - data.len()];
        stream.read_exact(&mut read).map(|()| Some(read))
    }
}

impl<const SHARED: bool> User for Disk<SHARED> {
    fn start(cluster: &TestCluster, volume: &str) -> Self {
        // The frozen one's attachment may not have lapsed yet.
        if !SHARED {
            cluster.onecopy(&format!("volume detach {volume} --take-over")).output();
        }
        let flags = if SHARED { " --shared --timeout 20s" } else { "" };
        let gateway = Gateway::start(cluster, &format!("{volume}{flags}"));
        // This process stands for the old client and for the new one.
        cluster.onecopy(&format!("volume forget-clients {volume} --yes")).ok();
        Self { client: gateway.connect(), gateway }
    }

    fn store(&mut self, mark: u8) -> bool {
        matches!(self.call(WRITE, &[mark]), Ok(Some(_)))
    }

    fn load(&mut self) -> Option<u8> {
        Some(self.call(READ, &[]).ok()??[0])
    }

    fn pid(&self) -> i32 {
        self.gateway.process.0.id() as i32
    }

    fn assert_ended(mut self, cluster: &TestCluster, way: Way) {
        // One whose volume was deleted goes on with errors.
        if way == Way::Import {
            self.gateway.end(Signal::TERM);
        } else {
            let process = &mut self.gateway.process.0;
            eventually("it exits", || process.try_wait().unwrap().is_some());
            assert!(!process.wait().unwrap().success());
        }
        self.gateway.command(cluster).fails("has gone back or been replaced");
    }
}

#[test]
fn a_rollback() {
    check::<Disk<true>>(Way::Rollback);
}

#[test]
fn the_way_back_from_a_second_site() {
    check::<Disk<true>>(Way::SecondSite);
}

#[test]
fn an_import() {
    check::<Disk<true>>(Way::Import);
}

#[test]
fn an_accepted_loss() {
    check::<Disk<true>>(Way::AcceptedLoss);
}

#[test]
fn an_accepted_loss_under_an_attachment() {
    check::<Disk<false>>(Way::AcceptedLoss);
}

#[test]
fn after_a_loss_a_gateway_with_no_note_serves_no_older_process() {
    let mut cluster = TestCluster::start(2);
    cluster.allow_error("");
    cluster.onecopy("volume create disk --size 4MiB").ok();
    let mut old = Disk::<false>::start(&cluster, "disk");
    let moment = Way::AcceptedLoss.keep_moment(&mut cluster);
    assert!(old.store(1));
    moment.go_back(&mut cluster);
    old.assert_ended(&cluster, Way::AcceptedLoss);
    let gateway = Gateway::start(&cluster, "disk");
    assert!(NbdClient(UnixStream::connect(&gateway.socket).unwrap()).is_closed());
}

#[test]
fn a_restore() {
    check_restore::<Disk<true>>();
}
