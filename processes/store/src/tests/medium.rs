//! A device in memory that remembers what is not synced, and can be made to misbehave.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::damage::slots_of;
use crate::device::{Bounds, Buffer, Device, Slot, Write, byte_offset};
use crate::format::{Head, SMALLEST_FILE, is_head_slot, length_of};
use crate::recovery::{Found, Recovered, read_heads};
use crate::store::empty_file;
use crate::{Store, StoreError, StoreOptions, Target, Tiers};

const SECTOR: usize = 512;

/// The device at one moment.
#[derive(Clone)]
pub struct Image {
    pub durable: BTreeMap<Slot, Arc<Buffer>>,
    pub unsynced: Vec<(Slot, Arc<Buffer>)>,
    synced_slots: Slot,
    pub slots: Slot,
    /// A power cut keeps these, which is the worst for whatever they held.
    pub holes: BTreeSet<Slot>,
    /// Reads of these fail until they are written.
    pub unreadable: BTreeSet<Slot>,
}

impl Default for Image {
    fn default() -> Self {
        Self::of(empty_file(1, Default::default()), SMALLEST_FILE)
    }
}

impl Image {
    /// Of a file of `slots` that begins with `buffers`.
    pub fn of(buffers: impl IntoIterator<Item = Buffer>, slots: Slot) -> Self {
        let written = (0..).zip(buffers).filter(|(_, buffer)| buffer.0 != Buffer::ZERO.0);
        let durable = written.map(|(slot, buffer)| (slot, Arc::new(buffer))).collect();
        let (unsynced, holes, unreadable) = Default::default();
        Self { durable, unsynced, synced_slots: slots, slots, holes, unreadable }
    }

    pub fn bytes(&mut self, slot: Slot) -> &mut Buffer {
        Arc::make_mut(self.durable.entry(slot).or_insert_with(|| Arc::new(Buffer::ZERO)))
    }

    fn cached(&self, slot: Slot) -> Buffer {
        let unsynced = self.unsynced.iter().rfind(|write| write.0 == slot).map(|write| &write.1);
        unsynced.or(self.durable.get(&slot)).map_or(Buffer::ZERO, |buffer| Buffer(buffer.0))
    }

    pub fn slots_of(&self, target: Target) -> Vec<Slot> {
        slots_of(&*Medium::of(self.clone()), target).unwrap()
    }

    /// The slots of each of the journal's pages.
    pub fn pages(&self) -> Vec<Vec<Slot>> {
        let medium = Medium::of(self.clone());
        let Ok(Found::Current(heads)) = read_heads(&*medium) else { panic!("it has no head") };
        let pages = Recovered::read(&*medium, &heads).unwrap().pages;
        pages.iter().map(|page| Vec::from_iter(page.slots)).collect()
    }

    pub fn newest_head(&self) -> Head {
        match read_heads(&*Medium::of(self.clone())) {
            Ok(Found::Current(heads)) => heads.newest().clone(),
            _ => panic!("it has no head"),
        }
    }

    /// As if the power had failed while the last commit was being sealed.
    pub fn unsealed(mut self) -> Self {
        self.newest_head().slots().into_iter().for_each(|slot| *self.bytes(slot) = Buffer::ZERO);
        self
    }

    /// Makes these durable, and no others.
    pub fn flush(&mut self, writes: Vec<Write>) {
        self.unsynced.retain(|(slot, _)| writes.iter().all(|it| it.0 != *slot));
        self.durable.extend(writes);
        self.synced_slots = self.slots;
    }

    /// After a power cut. Each unsynced write keeps each sector with the chance that `kept` gives.
    pub fn cut(&self, rng: &mut impl Rng, mut kept: impl FnMut(usize) -> f64) -> Self {
        let mut durable = self.durable.clone();
        for (at, (slot, new)) in self.unsynced.iter().enumerate() {
            let old = Arc::make_mut(durable.entry(*slot).or_insert_with(|| Arc::new(Buffer::ZERO)));
            let chance = kept(at);
            for (old, new) in old.0.chunks_mut(SECTOR).zip(new.0.chunks(SECTOR)) {
                if rng.random_bool(chance) {
                    old.copy_from_slice(new);
                }
            }
        }
        let slots = if rng.random() { self.slots } else { self.synced_slots };
        durable.split_off(&slots);
        Self {
            durable,
            unsynced: Vec::new(),
            synced_slots: slots,
            slots,
            holes: self.holes.range(..slots).copied().collect(),
            unreadable: self.unreadable.clone(),
        }
    }
}

pub type Chooser = Box<dyn FnMut(Slot, &Buffer) -> bool + Send>;

#[derive(Default)]
pub struct State {
    pub image: Image,
    /// Kept only once a test has asked.
    steps: Option<Vec<Image>>,
    pub max_slots: Option<Slot>,
    pub unreadable: bool,
    /// This share of reads fails, at random.
    pub flaky: Option<(f64, SmallRng)>,
    /// The reads with these numbers fail.
    pub burst: Range<usize>,
    pub reads: usize,
    /// The reads with these numbers, of these slots, have a bit flipped.
    pub misread: (Range<usize>, Range<Slot>),
    /// Each read past the heads has the lowest bit of this byte stuck at this value.
    pub stuck_bit: Option<(usize, bool)>,
    /// After this many more slots were written, the next lands in another or nowhere.
    pub lie: Option<(usize, Option<Slot>)>,
    /// Writes that it chooses land nowhere.
    pub loses: Option<Chooser>,
    pub fail_sync: bool,
    /// As with copy-on-write on a full disk: of each call's writes only so many land.
    pub room_for_writes: Option<usize>,
    /// Writes and syncs.
    pub calls: usize,
}

impl State {
    fn note_step(&mut self) {
        if let Some(steps) = &mut self.steps {
            steps.push(self.image.clone());
        }
    }
}

thread_local! {
    /// For every medium that this test opens.
    pub static STAYS_IN_VERSION_6: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

#[derive(Default)]
pub struct Medium {
    /// Holding the lock hangs the device.
    pub state: Mutex<State>,
    pub threaded: bool,
    pub is_version_6: bool,
}

impl Medium {
    pub fn of(image: Image) -> Arc<Self> {
        Arc::new(Self { state: Mutex::new(State { image, ..State::default() }), ..Self::default() })
    }

    pub fn image(&self) -> Image {
        self.state.lock().image.clone()
    }

    /// The image after each write and sync since the last call.
    pub fn take_steps(&self) -> Vec<Image> {
        self.state.lock().steps.replace(Vec::new()).unwrap_or_default()
    }

    pub fn open(self: &Arc<Self>) -> Result<Tiers, StoreError> {
        self.open_with(StoreOptions::default())
    }

    pub fn open_with(self: &Arc<Self>, options: StoreOptions) -> Result<Tiers, StoreError> {
        let path = std::path::Path::new("/nonexistent/blocks");
        let store = Store::on(self.clone(), path.into(), options).map_err(|why| why.at(path))?;
        let tiers = Tiers::of(store);
        if !self.is_version_6 && !STAYS_IN_VERSION_6.get() {
            tiers.upgrade().to(onecopy_wire::version::ClusterVersion::NEWEST);
        }
        Ok(tiers)
    }
}

impl Device for Medium {
    fn kind(&self) -> &'static str {
        "test"
    }

    fn is_memory(&self) -> bool {
        !self.threaded
    }

    fn slots(&self) -> io::Result<Slot> {
        Ok(self.state.lock().image.slots)
    }

    fn bounds(&self) -> io::Result<Bounds> {
        let most = byte_offset(self.state.lock().max_slots.unwrap_or(Slot::MAX));
        Ok(Bounds { alone: most, now: most })
    }

    fn set_aside(&self, slots: Range<Slot>) -> io::Result<()> {
        let State { image, max_slots, .. } = &mut *self.state.lock();
        let end = image.slots.max(slots.end);
        let holes_left = image.holes.len() - image.holes.range(slots.clone()).count();
        if max_slots.is_some_and(|max| end - holes_left as Slot > max) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        image.holes.retain(|slot| !slots.contains(slot));
        image.slots = end;
        Ok(())
    }

    fn give_back(&self, slots: Range<Slot>) -> io::Result<()> {
        let mut state = self.state.lock();
        state.image.durable.retain(|slot, _| !slots.contains(slot));
        state.image.unsynced.retain(|(slot, _)| !slots.contains(slot));
        state.image.holes.extend(slots);
        state.note_step();
        Ok(())
    }

    fn holes(&self) -> io::Result<Vec<Range<Slot>>> {
        let image = &self.state.lock().image;
        // As on a file system, space at the end that was set aside and never written looks like one.
        let written = image.durable.keys().chain(image.unsynced.iter().map(|it| &it.0)).max();
        let mut holes = image.holes.clone();
        holes.extend(written.map_or(0, |slot| slot + 1)..image.slots);
        Ok(crate::space::runs(&Vec::from_iter(holes)).collect())
    }

    fn read(&self, slot: Slot, into: &mut Buffer) -> io::Result<()> {
        let State { image, unreadable, flaky, burst, reads, misread, stuck_bit, .. } =
            &mut *self.state.lock();
        let is_misread = misread.0.contains(reads) && misread.1.contains(&slot);
        let is_in_burst = burst.contains(reads);
        *reads += 1;
        let is_unlucky = flaky.as_mut().is_some_and(|(share, rng)| rng.random_bool(*share));
        if *unreadable || is_unlucky || is_in_burst || image.unreadable.contains(&slot) {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        if slot >= image.slots {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        *into = image.cached(slot);
        into.0[100] ^= u8::from(is_misread);
        if let Some((at, value)) = stuck_bit.filter(|_| !is_head_slot(slot)) {
            into.0[at] = into.0[at] & !1 | u8::from(value);
        }
        Ok(())
    }

    fn write(&self, writes: &[Write]) -> io::Result<()> {
        let mut state = self.state.lock();
        let has_space =
            |slot: &Slot| *slot < state.image.slots && !state.image.holes.contains(slot);
        assert!(writes.iter().map(|(slot, _)| slot).all(has_space), "space was not set aside");
        for (count, &(meant, ref buffer)) in writes.iter().enumerate() {
            if state.room_for_writes == Some(count) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            if state.loses.as_mut().is_some_and(|loses| loses(meant, buffer)) {
                continue;
            }
            let slot = state.lie.take_if(|lie| lie.0 == 0).map_or(Some(meant), |lie| lie.1);
            state.lie.iter_mut().for_each(|lie| lie.0 -= 1);
            state.image.unreadable.retain(|&other| Some(other) != slot);
            state.image.unsynced.extend(slot.map(|slot| (slot, Arc::new(Buffer(buffer.0)))));
        }
        state.calls += 1;
        state.note_step();
        Ok(())
    }

    fn commit(&self, writes: &[Write], heads: &[Write]) -> io::Result<()> {
        let with_the_rest = heads.iter().map(|(slot, head)| {
            let (mut bytes, length) = (self.state.lock().image.cached(*slot), length_of(head));
            bytes.0[..length].copy_from_slice(&head.0[..length]);
            (*slot, Arc::new(bytes))
        });
        self.write(&Vec::from_iter(writes.iter().cloned().chain(with_the_rest)))?;
        self.sync()
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.calls += 1;
        if state.fail_sync {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let image = &mut state.image;
        image.durable.extend(image.unsynced.drain(..));
        image.synced_slots = image.slots;
        state.note_step();
        Ok(())
    }
}
