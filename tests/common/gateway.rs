//! A running `onecopy nbd`, and a small NBD client that can also misbehave.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use onecopy_launch::Process;
use rustix::process::Signal;
use tempfile::TempDir;

use super::process::send_signal;
use super::{Onecopy, PATIENCE, TestCluster};

pub const READ: u16 = 0;
pub const WRITE: u16 = 1;
pub const DISCONNECT: u16 = 2;
pub const FLUSH: u16 = 3;
pub const TRIM: u16 = 4;
pub const WRITE_ZEROES: u16 = 6;
pub const STATUS: u16 = 7;

/// Dropping it kills the process.
pub struct Gateway {
    pub socket: PathBuf,
    pub process: Process,
    volume: String,
    /// Apart from the cluster's, whose path may be too long for a socket.
    _dir: TempDir,
}

impl Gateway {
    /// Flags may follow the name of the `volume`.
    pub fn start(cluster: &TestCluster, volume: &str) -> Self {
        Self::start_with(cluster.file_path(), volume)
    }

    pub fn start_with(cluster_file: &Path, volume: &str) -> Self {
        let dir = TempDir::new().unwrap();
        let socket = dir.path().join("nbd.sock");
        let process = Self::spawn(cluster_file, volume, &socket);
        Self { socket, process, volume: volume.into(), _dir: dir }
    }

    /// Starts a new process on the same socket.
    pub fn restart(&mut self, cluster: &TestCluster) {
        self.process = Self::spawn(cluster.file_path(), &self.volume, &self.socket);
    }

    /// The same, for a start that should be refused.
    pub fn command(&self, cluster: &TestCluster) -> Onecopy {
        cluster.onecopy(&format!("nbd {} --socket", self.volume)).arg(&self.socket)
    }

    /// Returns whether it exited with success.
    pub fn end(&mut self, signal: Signal) -> bool {
        send_signal(&self.process.0, signal);
        self.process.0.wait().unwrap().success()
    }

    pub fn uri(&self) -> String {
        format!(
            "nbd+unix:///{}?socket={}",
            self.volume.split(' ').next().unwrap(),
            self.socket.display()
        )
    }

    /// A client that is about to send options.
    pub fn greet(&self) -> NbdClient {
        let mut client = NbdClient(UnixStream::connect(&self.socket).unwrap());
        client.0.set_read_timeout(Some(PATIENCE)).unwrap();
        assert_eq!(client.take(18), b"NBDMAGICIHAVEOPT\0\x03");
        client.0.write_all(&3u32.to_be_bytes()).unwrap();
        client
    }

    /// A client of the default export.
    pub fn connect(&self) -> NbdClient {
        let mut client = self.greet();
        assert_eq!(client.option(7, &[0; 6]).last().unwrap().0, 1);
        client
    }

    fn spawn(cluster_file: &Path, volume: &str, socket: &Path) -> Process {
        let command = Onecopy::new("nbd --cache 4MiB --socket").cluster(cluster_file);
        let mut command = command.arg(socket);
        command.command.args(volume.split(' '));
        command.command.stderr(Stdio::inherit());
        let (mut process, mut line) = (command.spawn(), String::new());
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("ready"), "the gateway did not start");
        Process(process)
    }
}

pub struct NbdClient(pub UnixStream);

impl NbdClient {
    pub fn take(&mut self, count: usize) -> Vec<u8> {
        let mut bytes = vec![0; count];
        self.0.read_exact(&mut bytes).unwrap();
        bytes
    }

    pub fn number(&mut self, bytes: usize) -> u64 {
        self.take(bytes).iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
    }

    pub fn is_closed(&mut self) -> bool {
        self.0.read(&mut [0]).is_ok_and(|count| count == 0)
    }

    pub fn send_option(&mut self, option: u32, data: &[u8]) {
        let header = [option, data.len() as u32].map(u32::to_be_bytes);
        self.0.write_all(&[b"IHAVEOPT", header.as_flattened(), data].concat()).unwrap();
    }

    /// The kind and body of each reply, up to the acknowledgement or the error.
    pub fn option(&mut self, option: u32, data: &[u8]) -> Vec<(u64, Vec<u8>)> {
        self.send_option(option, data);
        let mut replies = Vec::new();
        while replies.last().is_none_or(|(kind, _)| [2, 3, 4].contains(kind)) {
            assert_eq!((self.number(8), self.number(4)), (0x3_e889_0455_65a9, option.into()));
            let (kind, length) = (self.number(4), self.number(4));
            replies.push((kind, self.take(length as usize)));
        }
        replies
    }

    /// The request's cookie is its offset.
    pub fn send(&mut self, command: u16, flags: u16, offset: u64, length: usize, data: &[u8]) {
        let (kind, place) = ([flags, command].map(u16::to_be_bytes), [offset.to_be_bytes(); 2]);
        let (magic, length) = (0x2560_9513u32.to_be_bytes(), (length as u32).to_be_bytes());
        let request = [&magic, kind.as_flattened(), place.as_flattened(), &length, data];
        self.0.write_all(&request.concat()).unwrap();
    }

    /// The next reply's error number and cookie.
    pub fn reply(&mut self) -> (u64, u64) {
        assert_eq!(self.number(4), 0x6744_6698);
        (self.number(4), self.number(8))
    }

    /// Sends a request whose reply is structured, and returns the kind and body of its one chunk.
    pub fn chunk(&mut self, command: u16, offset: u64, length: usize) -> (u64, Vec<u8>) {
        self.send(command, 0, offset, length, &[]);
        assert_eq!((self.number(4), self.number(2)), (0x668e_33ef, 1));
        let (kind, cookie, length) = (self.number(2), self.number(8), self.number(4));
        assert_eq!(cookie, offset);
        (kind, self.take(length as usize))
    }

    /// Sends a request without flags, and returns its error number.
    pub fn call(&mut self, command: u16, offset: u64, length: usize, data: &[u8]) -> u64 {
        self.send(command, 0, offset, length, data);
        let (error, cookie) = self.reply();
        assert_eq!(cookie, offset);
        error
    }

    pub fn read(&mut self, offset: u64, length: usize) -> Vec<u8> {
        assert_eq!(self.call(READ, offset, length, &[]), 0);
        self.take(length)
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) {
        assert_eq!(self.call(WRITE, offset, data.len(), data), 0);
    }
}
