//! Accepts connections.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};

use onecopy_net::{LinkId, Links, Strangers};

use crate::connection_limits::{Full, MAX_STRANGERS};
use crate::network::Remote;
use crate::origins::Origins;

/// The most connections accepted in one round. It is far more than a round serves, so that a crowd
/// does not wait in the kernel's queue, where no partner could pass it.
const ACCEPTS_PER_ROUND: usize = 16;

/// The listening socket.
pub struct Gate {
    listener: TcpListener,
    strangers: Strangers<LinkId>,
    pub origins: Origins,
    /// Connections may be waiting to be accepted.
    pub knocked: bool,
    /// The last accept failed, and left its connection waiting.
    jammed: bool,
}

impl Gate {
    pub fn new(listener: TcpListener) -> Self {
        let (strangers, origins) = Default::default();
        Self { listener, strangers, origins, knocked: false, jammed: false }
    }

    /// Accepts some of the waiting connections. After an error, the rest wait for a retry.
    pub fn accept(&mut self, links: &mut Links<Remote>) -> std::io::Result<()> {
        for _ in 0..ACCEPTS_PER_ROUND {
            match self.listener.accept() {
                Ok((socket, origin)) => self.let_in(socket, origin, links),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    self.knocked = false;
                    self.jammed = error.kind() != ErrorKind::WouldBlock;
                    return if self.jammed { Err(error) } else { Ok(()) };
                }
            }
        }
        Ok(())
    }

    pub fn retry(&mut self) {
        self.knocked |= self.jammed;
    }

    fn let_in(&mut self, socket: TcpStream, origin: SocketAddr, links: &mut Links<Remote>) {
        let is_waiting = |&link: &LinkId| links.tag(link) == Some(Remote::Stranger);
        let has_begun = |&link: &LinkId| links.was_served(link);
        let displaced = self.strangers.displace_sparing(MAX_STRANGERS, is_waiting, has_begun);
        if let Some(displaced) = displaced {
            links.refuse(displaced, &Full::OF_STRANGERS.to_string());
        }
        let link = links.accept(socket, Remote::Stranger);
        self.strangers.push(origin.ip(), link);
        self.origins.note(link, origin);
    }
}

impl AsFd for Gate {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }
}
