//! A client for each cache.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use onecopy_client::{Placement, Source, Volume};
use onecopy_wire::{BLOCK_SIZE, Block, ZERO_BLOCK};

use crate::laps::{Cache, Show};

/// A hit moves the block to the node, as `GETDEL` does.
impl Cache for Volume {
    fn store(&mut self, blocks: &[(u64, Block)]) -> Result<()> {
        self.write_many(blocks.iter().map(|(key, block)| (*key, &block[..])), Placement::Evict)?;
        Ok(())
    }

    fn fetch(&mut self, keys: &[u64], show: Show<'_>) -> Result<Instant> {
        let pages = match keys {
            &[key] => vec![self.read(key)?],
            _ => self.read_many(keys.iter().copied())?,
        };
        let arrived = Instant::now();
        for (&key, page) in keys.iter().zip(pages) {
            ensure!(page.source() == Source::Ram, "block {key} came from {:?}", page.source());
            show(key, &page)?;
        }
        Ok(arrived)
    }
}

/// The text protocols.
#[derive(Clone, Copy)]
pub enum Dialect {
    /// One `get` for a whole batch.
    Memcached,
    /// The same, after an unanswered `set` of each block of the batch before, as an eviction is.
    MemcachedSettingBack,
    /// A pipeline of `GETDEL`.
    Valkey,
}

/// A connection to memcached or Valkey.
pub struct Peer {
    dialect: Dialect,
    socket: BufReader<Socket>,
    out: Vec<u8>,
    line: String,
    answers: Vec<Block>,
    /// The keys of the answers, if they are to be set back.
    taken: Vec<u64>,
}

/// Waits by polling, if it is set not to block.
struct Socket(TcpStream);

impl Socket {
    fn retry(&self, mut call: impl FnMut(&TcpStream) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            match call(&self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => thread::yield_now(),
                result => return result,
            }
        }
    }
}

impl Read for Socket {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.retry(|mut socket| socket.read(into))
    }
}

impl Peer {
    /// The usual clients sleep on the socket. One that `polls` is as favoured as onecopy's.
    pub fn connect(dialect: Dialect, address: SocketAddr, polls: bool) -> io::Result<Self> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        socket.set_nonblocking(polls)?;
        let socket = BufReader::with_capacity(32 * BLOCK_SIZE, Socket(socket));
        let (out, answers, taken) = Default::default();
        Ok(Self { dialect, socket, out, line: String::new(), answers, taken })
    }

    fn send(&mut self) -> io::Result<()> {
        let mut sent = 0;
        while sent < self.out.len() {
            sent += self.socket.get_ref().retry(|mut socket| socket.write(&self.out[sent..]))?;
        }
        self.out.clear();
        Ok(())
    }

    fn expect_line(&mut self, start: &str) -> Result<()> {
        self.line.clear();
        self.socket.read_line(&mut self.line)?;
        ensure!(self.line.starts_with(start), "expected {start:?}, and got {:?}", self.line);
        Ok(())
    }
}

impl Cache for Peer {
    fn store(&mut self, blocks: &[(u64, Block)]) -> Result<()> {
        for (key, block) in blocks {
            match self.dialect {
                Dialect::Memcached | Dialect::MemcachedSettingBack => {
                    write!(self.out, "set {key:08} 0 0 {BLOCK_SIZE}\r\n")?
                }
                Dialect::Valkey => {
                    write!(self.out, "*3\r\n$3\r\nSET\r\n$8\r\n{key:08}\r\n${BLOCK_SIZE}\r\n")?;
                }
            }
            self.out.extend(block.iter().chain(b"\r\n"));
        }
        self.send()?;
        let done = if matches!(self.dialect, Dialect::Valkey) { "+OK" } else { "STORED" };
        blocks.iter().try_for_each(|_| self.expect_line(done))
    }

    fn fetch(&mut self, keys: &[u64], show: Show<'_>) -> Result<Instant> {
        let (opening, each, closing, header) = match self.dialect {
            Dialect::Memcached | Dialect::MemcachedSettingBack => {
                ("get", [" ", ""], "\r\n", "VALUE")
            }
            Dialect::Valkey => ("", ["*2\r\n$6\r\nGETDEL\r\n$8\r\n", "\r\n"], "", "$8192"),
        };
        for (key, block) in self.taken.drain(..).zip(&self.answers) {
            write!(self.out, "set {key:08} 0 0 {BLOCK_SIZE} noreply\r\n")?;
            self.out.extend_from_slice(block);
            self.out.extend_from_slice(b"\r\n");
        }
        if matches!(self.dialect, Dialect::MemcachedSettingBack) {
            self.taken.extend(keys);
        }
        self.out.extend(opening.bytes());
        keys.iter().try_for_each(|key| write!(self.out, "{}{key:08}{}", each[0], each[1]))?;
        self.out.extend(closing.bytes());
        self.send()?;
        self.answers.resize(keys.len(), ZERO_BLOCK);
        for at in 0..keys.len() {
            self.expect_line(header)?;
            self.socket.read_exact(&mut self.answers[at])?;
            self.expect_line("\r\n")?;
        }
        if !matches!(self.dialect, Dialect::Valkey) {
            self.expect_line("END")?;
        }
        let arrived = Instant::now();
        keys.iter().zip(&self.answers).try_for_each(|(&key, block)| show(key, block))?;
        Ok(arrived)
    }
}
