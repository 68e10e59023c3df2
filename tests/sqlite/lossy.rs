//! Relays between nodes and servers that lose half of the eviction notices, and delay some more.

use std::collections::VecDeque;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::time::Instant;
use std::{fs, io, thread};

use onecopy_auth::{Holder, Stream};
use onecopy_cluster::{ClusterFile, Role};
use onecopy_wire::session::{Notice, Reason, ToServer};
use onecopy_wire::{ServerId, frame};

use crate::common::{PATIENCE, TestCluster};

/// A delayed notice is sent once so many more have been delayed.
const DELAYED: usize = 64;

/// A cluster file that leads through the relays.
pub fn cluster_file(cluster: &TestCluster) -> PathBuf {
    let mut text = fs::read_to_string(cluster.file_path()).unwrap();
    for server in &cluster.file().servers {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        text = text.replace(server.address.as_str(), &listener.local_addr().unwrap().to_string());
        let (file, id) = (cluster.file().clone(), server.id);
        thread::spawn(move || {
            for node in listener.incoming().flatten() {
                let file = file.clone();
                thread::spawn(move || relay(&file, id, node));
            }
        });
    }
    let path = cluster.dir().join("lossy.toml");
    fs::write(&path, text).unwrap();
    path
}

fn relay(file: &ClusterFile, id: ServerId, node: TcpStream) -> io::Result<()> {
    let server = TcpStream::connect(&file.server(id).unwrap().address)?;
    node.set_nodelay(true).and(server.set_nodelay(true))?;
    let (credential, deadline) = (file.client_credential().unwrap(), Instant::now() + PATIENCE);
    let server = Stream::dial(server, &credential, Holder::Server(id), deadline).unwrap();
    let node = Stream::accept(node, &file.credential_of(Role::Server(id)).unwrap())?;
    let (mut notices, mut delayed) = (0, VecDeque::new());
    thread::scope(|scope| {
        scope.spawn(|| pump(&server, &node, Some));
        pump(&node, &server, |frame| {
            let message = frame::decode(&frame[frame::PREFIX..]);
            let Ok(ToServer::Notice(Notice { reason: Reason::Evicted, .. })) = message else {
                return Some(frame);
            };
            notices += 1;
            match notices % 4 {
                0 => Some(frame),
                1 => {
                    delayed.push_front(frame);
                    delayed.remove(DELAYED)
                }
                _ => None,
            }
        })
    })
}

/// Sends on what `meddle` makes of each frame, until either side hangs up.
fn pump(
    from: &Stream,
    to: &Stream,
    mut meddle: impl FnMut(Vec<u8>) -> Option<Vec<u8>>,
) -> io::Result<()> {
    let mut received = Vec::new();
    while from.receive(&mut received, Instant::now() + PATIENCE).is_ok() {
        while let Some(body) = frame::body(&received, frame::MAX_FRAME).unwrap() {
            let frame = received.drain(..frame::PREFIX + body.len()).collect();
            meddle(frame).map_or(Ok(()), |frame| to.send(&frame))?;
        }
    }
    to.socket().shutdown(Shutdown::Both)
}
