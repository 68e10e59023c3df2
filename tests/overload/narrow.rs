//! Relays that carry a fixed number of bytes a second each way, and buffer little.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_client::ClusterFile;
use onecopy_wire::ServerId;
use rustix::net::sockopt::set_socket_recv_buffer_size;

const BUFFER_BYTES: usize = 128 << 10;

pub struct Narrow {
    /// The cluster file of a process that goes this way.
    pub file: ClusterFile,
    carried: Arc<AtomicU64>,
}

impl Narrow {
    /// Puts a relay before each server but `own`.
    pub fn new(file: &ClusterFile, own: Option<ServerId>, bytes_per_s: u32) -> Self {
        let (mut file, carried) = (file.clone(), Arc::<AtomicU64>::default());
        for server in file.servers.iter_mut().filter(|it| Some(it.id) != own) {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            set_socket_recv_buffer_size(&listener, BUFFER_BYTES).unwrap();
            let (target, carried) = (server.address.resolve().unwrap(), carried.clone());
            server.address = listener.local_addr().unwrap().into();
            thread::spawn(move || {
                for near in listener.incoming().flatten() {
                    let carried = carried.clone();
                    thread::spawn(move || -> io::Result<()> {
                        let far = TcpStream::connect(target)?;
                        set_socket_recv_buffer_size(&far, BUFFER_BYTES)?;
                        thread::scope(|scope| {
                            scope.spawn(|| pump(&near, &far, bytes_per_s, &carried));
                            pump(&far, &near, bytes_per_s, &carried)
                        })
                    });
                }
            });
        }
        Self { file, carried }
    }

    /// The bytes that have passed, either way.
    pub fn carried(&self) -> u64 {
        self.carried.load(Ordering::SeqCst)
    }
}

fn pump(
    mut from: &TcpStream,
    mut to: &TcpStream,
    bytes_per_s: u32,
    carried: &AtomicU64,
) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (mut buffer, mut free_at) = (vec![0; BUFFER_BYTES / 2], Instant::now());
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        let now = Instant::now();
        free_at = free_at.max(now) + Duration::from_secs(count as u64) / bytes_per_s;
        thread::sleep(free_at - now);
        carried.fetch_add(count as u64, Ordering::SeqCst);
        if to.write_all(&buffer[..count]).is_err() {
            break;
        }
    }
    to.shutdown(Shutdown::Both)
}
