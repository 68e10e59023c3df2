//! The mode in which the library keeps the buffers.

use std::mem::MaybeUninit;
use std::time::Duration;

use onecopy_client::{Client, Error, Page, Response, Result, Volume};
use onecopy_os::thread::without_cancellation;

use crate::answer::{OnecopyAnswer, OnecopyPage, answer_of, pinned, report};
use crate::options::{OnecopyOptions, OnecopyWriteOptions, settings, write_options};
use crate::pointers::{OnecopyBytes, OnecopyText, required};
use crate::status::{OnecopyStatus, status_of};

/// A database node with a buffer pool.
pub struct OnecopyClient(Client);

/// A volume, read and written through its client's pool.
pub struct OnecopyVolume(pub(crate) Volume);

/// Starts a node.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_connect(
    cluster_file: OnecopyText,
    options: Option<&OnecopyOptions>,
    client: Option<&mut MaybeUninit<Box<OnecopyClient>>>,
) -> OnecopyStatus {
    status_of(|| {
        let (out, (file, options)) =
            (required(client, "client")?, settings(cluster_file, options)?);
        out.write(Box::new(OnecopyClient(Client::connect(&file, options)?)));
        Ok(())
    })
}

/// Frees a client. The node ends once its volumes and queues are freed too.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_client_free(client: Option<Box<OnecopyClient>>) {
    without_cancellation(|| drop(client));
}

/// Opens a volume.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_volume_open(
    client: Option<&OnecopyClient>,
    name: OnecopyText,
    volume: Option<&mut MaybeUninit<Box<OnecopyVolume>>>,
) -> OnecopyStatus {
    status_of(|| {
        let opened = required(client, "client")?.0.volume(name.get("name")?)?;
        required(volume, "volume")?.write(Box::new(OnecopyVolume(opened)));
        Ok(())
    })
}

/// Makes another handle of the volume, to be freed as any is. Each call through it, and each request
/// to a queue that is made from it, has `timeout_us` in place of the node's timeout.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_volume_with_timeout(
    volume: Option<&OnecopyVolume>,
    timeout_us: u64,
    handle: Option<&mut MaybeUninit<Box<OnecopyVolume>>>,
) -> OnecopyStatus {
    status_of(|| {
        let timed = required(volume, "volume")?.0.with_timeout(Duration::from_micros(timeout_us));
        required(handle, "handle")?.write(Box::new(OnecopyVolume(timed)));
        Ok(())
    })
}

/// Frees a volume.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_volume_free(volume: Option<Box<OnecopyVolume>>) {
    without_cancellation(|| drop(volume));
}

/// A volume's size in blocks, or 0 once it has been deleted.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_volume_blocks(volume: Option<&OnecopyVolume>) -> u64 {
    volume.map_or(0, |volume| volume.0.blocks())
}

/// Reads a block, and caches it unless other nodes need it more.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_read(
    volume: Option<&OnecopyVolume>,
    block: u64,
    page: Option<&mut MaybeUninit<Option<Box<OnecopyPage>>>>,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
) -> OnecopyStatus {
    pin(volume, |volume| volume.read(block), page, answer)
}

/// Reads a block, and leaves its cached copy where it is.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_scan(
    volume: Option<&OnecopyVolume>,
    block: u64,
    page: Option<&mut MaybeUninit<Option<Box<OnecopyPage>>>>,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
) -> OnecopyStatus {
    pin(volume, |volume| volume.scan(block), page, answer)
}

/// Writes a block. It returns once the write is durable and no older copy can be read.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_write(
    volume: Option<&OnecopyVolume>,
    block: u64,
    bytes: OnecopyBytes,
    options: Option<&OnecopyWriteOptions>,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
) -> OnecopyStatus {
    status_of(|| {
        let volume = &required(volume, "volume")?.0;
        let version = volume.write_with(block, bytes.get()?, write_options(options)?)?;
        report(&answer_of(Response::Written(version)), answer);
        Ok(())
    })
}

/// Makes the blocks from `first` up to `end`, which is left alone, read as zeros.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_discard(
    volume: Option<&OnecopyVolume>,
    first: u64,
    end: u64,
) -> OnecopyStatus {
    status_of(|| Ok(required(volume, "volume")?.0.discard_range(first..end)?))
}

/// Ends every write of the volume whose node had died, or whose outcome had been reported unknown,
/// before this call. What this client reads afterwards is final. A new client need not call it.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_settle(volume: Option<&OnecopyVolume>) -> OnecopyStatus {
    status_of(|| Ok(required(volume, "volume")?.0.settle()?))
}

/// Moves a block from the pool to storage RAM now. Never waits.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_evict(volume: Option<&OnecopyVolume>, block: u64) -> OnecopyStatus {
    status_of(|| {
        let volume = &required(volume, "volume")?.0;
        volume.evict(block);
        if volume.client().is_inherited() { Err(Error::Inherited.into()) } else { Ok(()) }
    })
}

fn pin(
    volume: Option<&OnecopyVolume>,
    read: impl FnOnce(&Volume) -> Result<Page>,
    page: Option<&mut MaybeUninit<Option<Box<OnecopyPage>>>>,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
) -> OnecopyStatus {
    status_of(|| {
        let out = required(page, "page")?;
        let got = answer_of(Response::Read(read(&required(volume, "volume")?.0)?));
        report(&got, answer);
        out.write(pinned(got.page));
        Ok(())
    })
}
