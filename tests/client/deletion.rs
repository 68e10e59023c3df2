//! Deleted volumes, as a node sees them that cannot reach the coordinators.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io, thread};

use onecopy_client::{
    Access, BLOCK_SIZE, Client, ClusterFile, EngineOptions, EngineVolume, Error, Failure, Options,
};
use onecopy_launch::Role;

use crate::common::{TestCluster, eventually, server};
use crate::{BLOCKS, NAME, Setup, cache, counter, value_of};

/// Relays to the coordinators, which can be cut. `None` once they are.
struct Relays(Arc<Mutex<Option<Vec<TcpStream>>>>, PathBuf);

impl Relays {
    fn start(cluster: &TestCluster) -> Self {
        let open = Arc::new(Mutex::new(Some(Vec::new())));
        let mut text = fs::read_to_string(cluster.file_path()).unwrap();
        for coordinator in &cluster.file().coordinators {
            let (listener, open) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::clone(&open));
            let address = coordinator.address.to_string();
            text = text.replace(&address, &listener.local_addr().unwrap().to_string());
            thread::spawn(move || {
                for near in listener.incoming().flatten() {
                    if let Some(open) = &mut *open.lock().unwrap() {
                        open.extend(relay(near, &address));
                    }
                }
            });
        }
        let path = cluster.dir().join("relayed.toml");
        fs::write(&path, text).unwrap();
        Self(open, path)
    }

    fn path(&self) -> &Path {
        &self.1
    }

    fn file(&self) -> ClusterFile {
        ClusterFile::load(self.path()).unwrap()
    }

    fn cut(&self) {
        for socket in self.0.lock().unwrap().take().unwrap() {
            let _ = socket.shutdown(Shutdown::Both);
        }
    }
}

fn relay(near: TcpStream, address: &str) -> io::Result<TcpStream> {
    let far = TcpStream::connect(address)?;
    for (from, to) in [(&near, &far), (&far, &near)] {
        let (mut from, mut to) = (from.try_clone()?, to.try_clone()?);
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
    }
    Ok(near)
}

fn is_unknown<T>(result: Result<T, Error>) -> bool {
    matches!(result, Err(Error::Failed { cause: Failure::UnknownVolume, .. }))
}

#[test]
fn a_name_opens_the_present_volume_though_the_node_is_cut_from_the_coordinators() {
    let setup = Setup::new();
    let relays = Relays::start(&setup.cluster);
    let connect = || Client::connect(&relays.file(), Options::default()).unwrap();
    let (idle, caching) = (connect(), connect());
    let old = caching.volume(NAME).unwrap();
    old.write(0, &counter(1)).unwrap();
    cache(&old, 0);
    relays.cut();
    assert_eq!(value_of(&caching.volume(NAME).unwrap().read(0).unwrap()), 1);

    setup.control.delete_volume(&old).unwrap();
    setup.control.create_volume(NAME, BLOCKS).unwrap();
    setup.node(0).write(0, &counter(2)).unwrap();
    for client in [caching, idle] {
        assert_eq!(value_of(&client.volume(NAME).unwrap().read(0).unwrap()), 2);
    }
    assert!(is_unknown(old.read(0)));
}

#[test]
fn so_it_does_for_a_node_that_heard_of_the_deletion_before_the_name_was_given_again() {
    let setup = Setup::new();
    let relays = Relays::start(&setup.cluster);
    let client = Client::connect(&relays.file(), Options::default()).unwrap();
    let old = client.volume(NAME).unwrap();
    relays.cut();

    setup.control.delete_volume(&old).unwrap();
    eventually("every server has told it", || (0..BLOCKS).all(|it| is_unknown(old.read(it))));
    setup.control.create_volume(NAME, BLOCKS).unwrap();
    setup.node(0).write(0, &counter(2)).unwrap();
    assert_eq!(value_of(&client.volume(NAME).unwrap().read(0).unwrap()), 2);
}

#[test]
fn without_the_coordinators_a_name_needs_the_word_of_every_primary() {
    let mut setup = Setup::new();
    let options =
        Options { connect_timeout: onecopy_protocol::timing::LEASE * 4, ..Options::default() };
    let client = Client::connect(setup.cluster.file(), options).unwrap();
    (0..3).for_each(|id| setup.cluster.kill(Role::Coordinator(id)));
    setup.cluster.freeze(server(0)).unwrap();
    assert!(matches!(client.volume(NAME), Err(Error::Coordinators(_))));
    setup.cluster.thaw(server(0)).unwrap();
    eventually("it opens", || client.volume(NAME).is_ok());
}

#[test]
fn no_cache_answers_once_the_command_has_deleted_the_volume() {
    let setup = Setup::new();
    let relays = Relays::start(&setup.cluster);
    let volume = Client::connect(&relays.file(), Options::default()).unwrap().volume(NAME).unwrap();
    let shared = EngineOptions { access: Access::Shared, ..EngineOptions::default() };
    let engine = EngineVolume::open(&relays.file(), NAME, shared).unwrap();
    let (mut grant, buffer) = (None, &mut [0; BLOCK_SIZE]);
    eventually("the engine has a grant", || {
        grant = engine.take(BLOCKS - 1, buffer).unwrap().grant;
        grant.is_some()
    });
    (0..200).for_each(|block| cache(&volume, block));
    relays.cut();

    setup.cluster.onecopy(&format!("volume delete {NAME} --yes")).ok();
    assert!(!engine.holds(grant.unwrap()));
    assert!((0..200).all(|block| volume.cached(block).is_none()));
    assert!(is_unknown(volume.read(0)) && is_unknown(engine.take(0, buffer)));
    eventually("its frames are freed", || volume.client().cached_blocks() == 0);
}

#[test]
fn deleting_waits_until_a_partner_has_told_a_server_that_is_cut_off() {
    let mut setup = Setup::new();
    let relays = Relays::start(&setup.cluster);
    setup.cluster.kill(server(0));
    let _server = setup.cluster.start_by_hand("server", 0, relays.path());
    let leads = || {
        setup.control.map().unwrap().shards.iter().all(|it| {
            it.mirror.is_some() && it.primary.is_some_and(|primary| primary.server == it.home[0])
        })
    };
    eventually("it is back", || {
        leads() && setup.cluster.onecopy("status").json()["healthy"] == true
    });
    relays.cut();
    setup.cluster.onecopy(&format!("volume delete {NAME} --yes")).ok();
    setup.cluster.assert_knows_the_volumes(0);
}

#[test]
fn a_cached_block_of_zeros_is_out_of_range_after_a_shrink_whoever_hears_the_coordinators() {
    let setup = Setup::new();
    let relays = Relays::start(&setup.cluster);
    let cut_off = Client::connect(&relays.file(), Options::default()).unwrap();
    let volumes = [setup.node(16), cut_off.volume(NAME).unwrap()];
    let resize = |blocks: u64| {
        let size = blocks * BLOCK_SIZE as u64 / 1024;
        setup.cluster.onecopy(&format!("volume resize {NAME} --size {size}KiB --yes")).ok();
    };
    let lasts = [BLOCKS - 1, BLOCKS - 2];
    volumes.iter().zip(lasts).for_each(|(volume, block)| cache(volume, block));
    relays.cut();

    resize(128);
    for (volume, block) in volumes.iter().zip(lasts) {
        assert!(volume.cached(block).is_none(), "it is a hit past the end");
        let read = volume.read(block).map(drop);
        let is_refused =
            matches!(read, Err(Error::Failed { cause: Failure::OutOfRange { .. }, .. }));
        assert!(is_refused, "{read:?}");
    }
    resize(BLOCKS);
    for (volume, block) in volumes.iter().zip(lasts) {
        eventually("it has grown", || volume.read(block).is_ok());
        cache(volume, block);
    }
}
