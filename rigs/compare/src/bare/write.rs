//! The least that a mirrored write takes: one round trip over TCP, and one flush on each of two disks.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use memmap2::MmapMut;
use onecopy_compare::Report;
use onecopy_os::flush;
use onecopy_wire::BLOCK_SIZE;
use rustix::fs::{OFlags, fcntl_setfl};
use serde_json::json;

/// Under load, a write need not wait for the flush before it.
const FLUSHES_IN_FLIGHT: usize = 4;
const BATCH: usize = 128 * BLOCK_SIZE;
const FILE_BYTES: usize = 8 * BATCH;

/// Writes so many blocks a second at random moments, or else one at a time.
pub fn run(dir: &Path, rate: Option<f64>, duration: Duration) -> Result<Report> {
    let [(near_0, store_0), (near_1, store_1)] = [Store::new(dir)?, Store::new(dir)?];
    let waits = thread::scope(|scope| {
        let depth = if rate.is_some() { FLUSHES_IN_FLIGHT } else { 1 };
        let stores = [&store_0, &store_1].into_iter().cycle().take(2 * depth);
        let threads = Vec::from_iter(stores.map(|it| scope.spawn(|| it.serve())));
        let waits = write([near_0, near_1], rate, duration);
        threads.into_iter().try_for_each(|it| it.join().expect("no store panics")).and(waits)
    })?;
    let micros = |quantile| waits.value_at_quantile(quantile) as f64 / 1e3;
    let write = json!({ "mean": waits.mean() / 1e3, "p50": micros(0.5), "p99": micros(0.99) });
    Ok(json!({ "latency_us": { "write": write } }).into())
}

/// Each block starts with its number, which each store sends back once it has flushed it.
fn write(mut stores: [TcpStream; 2], rate: Option<f64>, span: Duration) -> Result<Histogram<u64>> {
    let (mut waits, mut writes) = (Histogram::new(3)?, Vec::<(Instant, u8)>::new());
    let (mut block, mut due) = ([1; BLOCK_SIZE], Instant::now());
    let end = due + span;
    while Instant::now() < end || waits.len() < writes.len() as u64 {
        let now = Instant::now();
        if now < end && rate.map_or(waits.len() == writes.len() as u64, |_| now >= due) {
            block[..4].copy_from_slice(&(writes.len() as u32).to_le_bytes());
            writes.push((if rate.is_some() { due } else { now }, 0));
            stores.iter_mut().try_for_each(|it| it.write_all(&block))?;
            let gap = |rate| -(1.0 - rand::random::<f64>()).ln() / rate;
            due += Duration::from_secs_f64(rate.map_or(0.0, gap));
        }
        for store in &mut stores {
            let mut numbers = [0; BLOCK_SIZE];
            let count = poll(store, &mut numbers, 4)?.context("a store has ended")?;
            for &number in numbers[..count].as_chunks().0 {
                let (began, flushes) = &mut writes[u32::from_le_bytes(number) as usize];
                *flushes += 1;
                if *flushes == 2 {
                    waits.record(began.elapsed().as_nanos() as u64)?;
                }
            }
        }
    }
    Ok(waits)
}

struct Store {
    file: File,
    answers: TcpStream,
    /// With the place of the next block.
    requests: Mutex<(TcpStream, usize)>,
}

impl Store {
    /// Also gives the other end of its connection.
    fn new(dir: &Path) -> Result<(TcpStream, Self)> {
        let mut file = tempfile::tempfile_in(dir)?;
        file.write_all(&Vec::from_iter(rand::random_iter::<u8>().take(FILE_BYTES)))?;
        file.sync_all()?;
        // Only a file system in memory refuses it.
        _ = fcntl_setfl(&file, OFlags::DIRECT);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (near, far) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
        [&near, &far].into_iter().try_for_each(|it| it.set_nodelay(true))?;
        Ok((near, Self { file, answers: far.try_clone()?, requests: Mutex::new((far, 0)) }))
    }

    /// Flushes whatever has arrived, until the writer has gone.
    fn serve(&self) -> Result<()> {
        let mut batch = MmapMut::map_anon(BATCH)?;
        while let Some((count, at)) = self.take(&mut batch)? {
            self.file.write_all_at(&batch[..count], at as u64)?;
            flush::data(&self.file)?;
            let numbers = batch[..count].chunks(BLOCK_SIZE).flat_map(|it| &it[..4]);
            (&self.answers).write_all(&Vec::from_iter(numbers.copied()))?;
        }
        Ok(())
    }

    fn take(&self, batch: &mut [u8]) -> Result<Option<(usize, usize)>> {
        let (stream, next) = &mut *self.requests.lock().expect("no store panics");
        let count = loop {
            match poll(stream, batch, BLOCK_SIZE)? {
                None => return Ok(None),
                Some(0) => {}
                Some(count) => break count,
            }
        };
        let at = if *next + count > FILE_BYTES { 0 } else { *next };
        *next = at + count;
        Ok(Some((count, at)))
    }
}

/// Reads the whole `unit`s that have begun to arrive, and gives their bytes. `None` is the stream's end.
fn poll(stream: &mut TcpStream, into: &mut [u8], unit: usize) -> Result<Option<usize>> {
    match rustix::net::recv(&*stream, &mut *into, rustix::net::RecvFlags::DONTWAIT) {
        Ok((0, _)) => Ok(None),
        Ok((count, _)) => {
            let whole = count.next_multiple_of(unit);
            stream.read_exact(&mut into[count..whole])?;
            Ok(Some(whole))
        }
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            thread::yield_now();
            Ok(Some(0))
        }
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_takes_a_flush_alone_and_under_load() {
        flush::slow_down(Duration::from_millis(5));
        for rate in [None, Some(500.0)] {
            let report = run(&std::env::temp_dir(), rate, Duration::from_millis(200)).unwrap();
            assert!(report.figure("/latency_us/write/p50").unwrap() >= 4990.0);
        }
    }
}
