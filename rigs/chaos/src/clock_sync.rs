//! Measures a host's clock against the reference, for as long as the host records.
//!
//! A datagram carries the asker's time, and comes back with the reference's time after it. So a
//! late, lost or repeated one can only widen the bounds.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onecopy_check::Sample;
use onecopy_check::record::{Entry, Recorder};
use onecopy_cluster::Address;
use onecopy_os::clock;
use onecopy_wire::Time;

use crate::options::RecordOptions;

const PERIOD: Duration = Duration::from_millis(100);

/// The asker's time, then the reference's. A question is as long as its answer.
type Datagram = [[u8; 8]; 2];

/// The thread that asks or answers, if the options want one.
pub struct ClockSync {
    stop: Arc<AtomicBool>,
    asker: Option<JoinHandle<Result<()>>>,
}

pub fn start(options: &RecordOptions, mut recorder: Recorder) -> Result<ClockSync> {
    if let Some(address) = options.serve_clock {
        let socket = UdpSocket::bind(address);
        let socket = socket.with_context(|| format!("cannot serve the clock on {address}"))?;
        recorder.append(&Entry::Reference)?;
        thread::spawn(move || answer(&socket));
    }
    let stop = Arc::<AtomicBool>::default();
    let asker = options.clock_from.clone().map(|reference| {
        let stop = stop.clone();
        thread::spawn(move || ask(&reference, recorder, &stop))
    });
    Ok(ClockSync { stop, asker })
}

impl ClockSync {
    /// Fails if the clock was to be measured and never was.
    pub fn finish(self) -> Result<()> {
        self.stop.store(true, Relaxed);
        self.asker.map_or(Ok(()), |asker| asker.join().expect("the asker panicked"))
    }
}

fn answer(socket: &UdpSocket) {
    let mut datagram = Datagram::default();
    loop {
        if let Ok((16, asker)) = socket.recv_from(datagram.as_flattened_mut()) {
            datagram[1] = clock::now().0.to_le_bytes();
            let _ = socket.send_to(datagram.as_flattened(), asker);
        }
    }
}

fn ask(reference: &Address, mut recorder: Recorder, stop: &AtomicBool) -> Result<()> {
    let target = reference.resolve().with_context(|| format!("cannot find {reference}"))?;
    let any: SocketAddr = if target.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }.parse()?;
    let socket = UdpSocket::bind(any)?;
    socket.connect(target)?;
    socket.set_read_timeout(Some(PERIOD))?;
    let mut measured = false;
    while !stop.load(Relaxed) {
        let mut datagram = [clock::now().0.to_le_bytes(); 2];
        // Errors here are partitions and dead hosts, which are the point of the run.
        let _ = socket.send(datagram.as_flattened());
        while let Ok(16) = socket.recv(datagram.as_flattened_mut()) {
            let [sent, reference] = datagram.map(|bytes| Time(u64::from_le_bytes(bytes)));
            recorder.append(&Entry::Clock(Sample { sent, reference, received: clock::now() }))?;
            measured = true;
        }
        thread::sleep(PERIOD);
    }
    ensure!(measured, "{reference} never answered; run `chaos record --serve-clock` there");
    Ok(())
}
