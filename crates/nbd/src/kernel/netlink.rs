//! Commands to the kernel's NBD driver. The numbers are those of `linux/nbd-netlink.h` and `linux/nbd.h`.

use std::error::Error;
use std::io;
use std::os::fd::AsRawFd;
use std::slice;

use neli::consts::nl::NlmF;
use neli::consts::socket::NlFamily;
use neli::err::RouterError;
use neli::genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, Nlattr, NlattrBuilder};
use neli::nl::NlPayload;
use neli::router::synchronous::NlRouter;
use neli::types::Buffer;
use neli::utils::Groups;
use neli::{Size, ToBytes};

use super::pair::Pair;

const CONNECT: u8 = 1;
const DISCONNECT: u8 = 2;
const RECONFIGURE: u8 = 3;

const INDEX: u16 = 1;
const SIZE_BYTES: u16 = 2;
const BLOCK_SIZE_BYTES: u16 = 3;
const TIMEOUT: u16 = 4;
const SERVER_FLAGS: u16 = 5;
const CLIENT_FLAGS: u16 = 6;
const SOCKETS: u16 = 7;
const DEAD_CONNECTION_TIMEOUT: u16 = 8;
const BACKEND: u16 = 10;
const SOCKET_ITEM: u16 = 1;
const SOCKET_DESCRIPTOR: u16 = 1;

/// Has flags, trim, write-zeroes and multi-conn. With no flush the kernel sees no write cache, and
/// there is none.
const EXPORT_FLAGS: u64 = 1 | 1 << 5 | 1 << 6 | 1 << 8;
const READ_ONLY: u64 = 1 << 1;
const DISCONNECT_ON_CLOSE: u64 = 1 << 1;

/// Half of a volume's block, but the most that a kernel with 4 KiB pages takes.
const SECTOR_BYTES: u64 = 4096;
/// After so many seconds without an answer, the kernel ends a request's connection and sends it
/// again. Only this brings back a request that a dead gateway took.
pub const RESEND_SECONDS: u64 = 15;
/// How long requests wait for a connection, which is as good as for ever.
const RECONNECT_SECONDS: u64 = 365 * 24 * 3600;

type Attribute = Nlattr<u16, Buffer>;
type Message = Genlmsghdr<u8, u16>;

pub struct Driver {
    router: NlRouter,
    family: u16,
}

impl Driver {
    pub fn find() -> io::Result<Self> {
        let (router, _) =
            NlRouter::connect(NlFamily::Generic, None, Groups::empty()).map_err(io_error)?;
        let family = router.resolve_genl_family("nbd").map_err(io_error)?;
        Ok(Self { router, family })
    }

    /// Takes a device that nobody has open, so none that has anything cached. Returns its number.
    pub fn connect(
        &self,
        backend: &str,
        (size, is_read_only): (u64, bool),
        pairs: &[Pair],
    ) -> io::Result<u32> {
        let attributes = [
            attribute(BACKEND, backend),
            attribute(SIZE_BYTES, size),
            attribute(BLOCK_SIZE_BYTES, SECTOR_BYTES),
            attribute(TIMEOUT, RESEND_SECONDS),
            attribute(DEAD_CONNECTION_TIMEOUT, RECONNECT_SECONDS),
            attribute(SERVER_FLAGS, EXPORT_FLAGS | if is_read_only { READ_ONLY } else { 0 }),
            sockets(pairs),
        ];
        self.call(CONNECT, attributes)?.ok_or_else(|| io::Error::other("it named no device"))
    }

    /// Puts `pair` in the place of a dead connection, if there is one.
    pub fn reconnect(&self, device: (u32, &str), pair: &Pair) -> io::Result<()> {
        self.reconfigure(device, [sockets(slice::from_ref(pair))])
    }

    /// A newer kernel first waits for all of the device's requests, and takes no connection meanwhile.
    pub fn resize(&self, device: (u32, &str), size: u64) -> io::Result<()> {
        self.reconfigure(device, [attribute(SIZE_BYTES, size)])
    }

    /// Whether the device ends when the last process that has it open closes it.
    pub fn end_on_close(&self, device: (u32, &str), ends: bool) -> io::Result<()> {
        let flags = if ends { DISCONNECT_ON_CLOSE } else { 0 };
        self.reconfigure(device, [attribute(CLIENT_FLAGS, flags)])
    }

    /// Fails every request from now on.
    pub fn disconnect(&self, index: u32) -> io::Result<()> {
        self.call(DISCONNECT, [attribute(INDEX, index)]).map(drop)
    }

    /// The kernel refuses if the device has another backend by now.
    fn reconfigure(
        &self,
        (index, backend): (u32, &str),
        changes: impl IntoIterator<Item = Attribute>,
    ) -> io::Result<()> {
        let device = [attribute(INDEX, index), attribute(BACKEND, backend)];
        self.call(RECONFIGURE, device.into_iter().chain(changes)).map(drop)
    }

    /// Returns the device's number, if the answer has one.
    fn call(
        &self,
        command: u8,
        attributes: impl IntoIterator<Item = Attribute>,
    ) -> io::Result<Option<u32>> {
        let message = GenlmsghdrBuilder::default().cmd(command).version(1);
        let message: Message = built(message.attrs(attributes.into_iter().collect()).build());
        let answers = self.router.send::<_, _, u16, Message>(
            self.family,
            NlmF::ACK,
            NlPayload::Payload(message),
        );
        let mut index = None;
        for answer in answers.map_err(io_error)? {
            if let Some(message) = answer.map_err(io_error)?.get_payload() {
                index = message.attrs().get_attr_handle().get_attr_payload_as(INDEX).ok();
            }
        }
        Ok(index)
    }
}

fn attribute(kind: u16, value: impl Size + ToBytes) -> Attribute {
    let kind = built(AttrTypeBuilder::default().nla_type(kind).build());
    built(NlattrBuilder::default().nla_type(kind).nla_payload(value).build())
}

fn sockets(pairs: &[Pair]) -> Attribute {
    pairs.iter().fold(attribute(SOCKETS, Buffer::new()), |list, pair| {
        let descriptor = attribute(SOCKET_DESCRIPTOR, pair.kernels.as_raw_fd());
        built(list.nest(&built(attribute(SOCKET_ITEM, Buffer::new()).nest(&descriptor))))
    })
}

fn built<T>(result: Result<T, impl Error>) -> T {
    result.expect("every part is given, and fits in memory")
}

fn io_error<T, P>(error: RouterError<T, P>) -> io::Error
where
    RouterError<T, P>: Error,
{
    match error {
        RouterError::Nlmsgerr(it) => io::Error::from_raw_os_error(-it.error()),
        other => io::Error::other(other.to_string()),
    }
}
