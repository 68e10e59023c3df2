//! A revocation reaches every process that some path leads to, and the command names the others.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use onecopy_auth::{Holder, Pass};
use onecopy_cluster::{Address, ClusterFile, Control, Role};
use onecopy_net::admin::ServerClient;
use onecopy_wire::frame::{Caller, Greeting, PartnerHello};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::proof::Attestation;
use onecopy_wire::{Incarnation, Member, Serial, ServerId};

use crate::common::{PATIENCE, TestCluster, eventually, server};
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, file_for, issue};

/// A way to the coordinators that can be cut.
struct Relays {
    /// `None` once they are cut.
    open: Arc<Mutex<Option<Vec<TcpStream>>>>,
    /// The cluster file of a process that takes it.
    path: PathBuf,
}

impl Relays {
    fn start(cluster: &TestCluster) -> Self {
        let (open, mut file) = (Arc::new(Mutex::new(Some(Vec::new()))), cluster.file().clone());
        for entry in &mut file.coordinators {
            let (listener, open) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::clone(&open));
            let to = std::mem::replace(&mut entry.address, listener.local_addr().unwrap().into());
            thread::spawn(move || {
                for near in listener.incoming().flatten() {
                    if let Some(open) = &mut *open.lock().unwrap() {
                        open.extend(relay(near, &to));
                    }
                }
            });
        }
        let path = cluster.dir().join("relayed.toml");
        file.save(&path).unwrap();
        Self { open, path }
    }

    fn cut(&self) {
        for socket in self.open.lock().unwrap().take().unwrap() {
            let _ = socket.shutdown(Shutdown::Both);
        }
    }
}

fn relay(near: TcpStream, to: &Address) -> io::Result<TcpStream> {
    let far = TcpStream::connect(to)?;
    for (from, to) in [(&near, &far), (&far, &near)] {
        let (mut from, mut to) = (from.try_clone()?, to.try_clone()?);
        to.set_nodelay(true)?;
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
    }
    Ok(near)
}

/// Server 0 hears its partner, nodes and tools, but no coordinator.
fn cluster_with_cut_server() -> TestCluster {
    let mut cluster = cluster_with_volumes();
    let relays = Relays::start(&cluster);
    cluster.set_cluster_file(server(0), &relays.path);
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    relays.cut();
    cluster
}

pub fn serial_of(cluster: &TestCluster, holder: Holder) -> Serial {
    let issued = cluster.file().authority().unwrap().issued().unwrap();
    issued.iter().rfind(|pass| pass.holder == holder).unwrap().serial
}

fn pass_of_server_0(cluster: &TestCluster) -> Pass {
    let issued = cluster.file().authority().unwrap().issued().unwrap();
    issued.into_iter().find(|pass| pass.holder == Holder::Server(ServerId(0))).unwrap()
}

/// Revokes as on another host, which leaves no list among the cluster's credentials.
pub fn revoke_elsewhere(cluster: &TestCluster, serial: Serial) {
    cluster.onecopy(&format!("credential revoke {serial}")).ok();
    fs::remove_file(cluster.file().credentials.join("revoked.txt")).unwrap();
}

fn is_refused(file: &ClusterFile, at: ServerId) -> bool {
    let greeting = Wire::greet(file, at, Caller::Admin).receive();
    matches!(greeting, Greeting::Refused(why) if why.contains("is revoked"))
}

#[test]
fn a_server_that_hears_no_coordinator_refuses_the_credential_when_the_command_returns() {
    let cluster = cluster_with_cut_server();
    let (path, serial) = issue(&cluster, "node former --volumes db");
    let file = file_for(&cluster, &path);
    let connections = Wire::open_all(&file, ServerId(0), &node(1, 1));

    cluster.onecopy(&format!("credential revoke {serial}")).ok();
    assert!(is_refused(&file, ServerId(0)));
    connections.into_iter().for_each(|wire| wire.expect_dismissal("is revoked"));
}

#[test]
fn a_partner_passes_a_revocation_on() {
    let cluster = cluster_with_cut_server();
    let file = file_for(&cluster, &issue(&cluster, "node former --volumes db").0);
    Control::new(cluster.file()).revoke(file.client_credential().unwrap().serial()).unwrap();
    eventually("server 0 has heard", || is_refused(&file, ServerId(0)));
}

#[test]
fn a_server_passes_a_revocation_on_to_its_nodes() {
    let cluster = cluster_with_volumes();
    let mut hearer = Wire::open(cluster.file(), ServerId(0), node(1, 1));
    cluster.onecopy("credential revoke ff --unlisted").ok();
    let mut bodies = std::iter::repeat_with(|| hearer.next_body().unwrap()).take(200);
    let news = bodies.find(|it| it[0] == 0x7e).unwrap();
    let (serials, signed): (BTreeSet<_>, _) = onecopy_wire::frame::decode(&news[1..]).unwrap();
    assert_eq!(serials, [Serial(0xff)].into());
    let (own, teller) = (cluster.file().client_credential().unwrap(), pass_of_server_0(&cluster));
    own.note_hearsay(&teller, &serials, &signed);
    let mut accused = teller;
    accused.serial = Serial(0xff);
    assert!(own.check(&accused).is_err(), "it is not believed");
}

#[test]
fn the_command_names_each_process_that_it_cannot_reach() {
    let mut cluster = cluster_with_volumes();
    let (path, serial) = issue(&cluster, "node former --volumes db");
    let line = format!("credential revoke {serial}");
    cluster.kill(server(1));
    cluster.kill(Role::Coordinator(2));
    let output = cluster.onecopy(&line).output();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(said.contains("by server 1 (") && said.contains(", coordinator 2 ("), "{said}");
    assert!(is_refused(&file_for(&cluster, &path), ServerId(0)));

    cluster.restart(server(1)).unwrap();
    cluster.restart(Role::Coordinator(2)).unwrap();
    cluster.settle();
    cluster.onecopy(&line).ok();
}

#[test]
fn a_coordinator_that_restarts_alone_still_refuses_the_credential() {
    let mut cluster = cluster_with_volumes();
    let (path, serial) = issue(&cluster, "admin carol");
    revoke_elsewhere(&cluster, Serial(u64::from_str_radix(&serial, 16).unwrap()));
    (0..3).for_each(|id| cluster.kill(Role::Coordinator(id)));
    cluster.restart(Role::Coordinator(0)).unwrap();
    let status = |file| Control::new(file).status_of(&cluster.file().coordinators[0]);
    eventually("it runs", || status(cluster.file()).pid.is_some());
    let revoked = file_for(&cluster, &path);
    eventually("it names the cause", || {
        let status = status(&revoked);
        assert_eq!(status.pid, None, "it answered");
        status.problem.unwrap().contains("is revoked")
    });
}

#[test]
fn a_coordinator_refuses_what_its_host_lists_and_passes_on_only_what_its_log_has() {
    let mut cluster = cluster_with_volumes();
    let listed = file_for(&cluster, &issue(&cluster, "admin carol").0);
    let serial = listed.client_credential().unwrap().serial();
    cluster.file().list_revocations(&[serial].into()).unwrap();
    cluster.restart(Role::Coordinator(0)).unwrap();
    let status = |file| Control::new(file).status_of(&cluster.file().coordinators[0]);
    eventually("it names the cause", || {
        status(&listed).problem.is_some_and(|it| it.contains("is revoked"))
    });

    let admin = serial_of(&cluster, Holder::first_admin());
    let other = file_for(&cluster, &issue(&cluster, "admin mallory").0);
    assert_eq!(Control::new(&other).unaware_of_revocation(admin).len(), 3);
    assert!(status(cluster.file()).pid.is_some(), "a caller's word has locked the operator out");
    cluster.restart(server(1)).unwrap();
    cluster.settle();
    assert!(!is_refused(&listed, ServerId(0)), "one host's list has spread");
}

#[test]
fn only_an_administrator_makes_a_server_or_a_coordinator_refuse_a_credential() {
    let cluster = cluster_with_volumes();
    let (admin, first) = (serial_of(&cluster, Holder::first_admin()), &cluster.file().servers[0]);
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    for credential in [file.client_credential(), file.credential_of(server(0))] {
        let credential = credential.unwrap();
        let tool = ServerClient::connect(first.address.as_str(), first.id, &credential, PATIENCE);
        let answer = tool.unwrap().ask(&Query::Revoke(admin, Vec::new())).unwrap();
        assert!(matches!(answer, Answer::Unavailable(_)), "{answer:?}");
        assert_eq!(
            Control::with_credential(&file, credential).unaware_of_revocation(admin).len(),
            3
        );
    }
    let mut forger = Wire::open(&file, first.id, node(1, 1));
    forger.send(&(0x7e_u8, vec![admin]));
    forger.expect_dismissal("malformed");
    cluster.onecopy("status --wait 90s").ok();
}

/// With the key of server 0, tells server 1 that every other credential is revoked. It shows each
/// signature that it can make or has been given.
fn lie_with_a_servers_key(cluster: &mut TestCluster) {
    let issued = cluster.file().authority().unwrap().issued().unwrap();
    let others = issued.iter().filter(|pass| pass.holder != Holder::Server(ServerId(0)));
    cluster.kill(server(0));
    let member = Member { server: ServerId(0), incarnation: Incarnation(1) };
    let mut link = None;
    eventually("server 1 takes it for its partner", || {
        let caller = Caller::Server(PartnerHello::of(member));
        let wire = link.insert(Wire::greet(cluster.file(), ServerId(1), caller));
        matches!(wire.receive(), Greeting::Welcome(..))
    });
    let mut liar = link.unwrap();
    let serials = BTreeSet::from_iter(others.map(|pass| pass.serial));
    let own = cluster.file().credential_of(server(0)).unwrap().attest(&serials);
    let given =
        cluster.file().credential_of(Role::Coordinator(0)).unwrap().attest(&[Serial(0xff)].into());
    let widened = Attestation { serials: serials.clone(), ..given.clone() };
    [own, given, widened].iter().for_each(|signed| liar.send(&(0x7e_u8, &serials, signed)));
    // The link ends only after the frame before has been read.
    liar.send(&0x7d_u8);
    liar.last_body();
}

#[test]
fn a_servers_key_has_nobody_refused_at_a_server_that_hears_no_leader() {
    let mut cluster = cluster_with_volumes();
    lie_with_a_servers_key(&mut cluster);
    (0..3).for_each(|id| cluster.kill(Role::Coordinator(id)));
    let began = Instant::now();
    // A server's word would count once no leader has been heard for 3 s.
    while began.elapsed() < Duration::from_secs(8) {
        assert!(!is_refused(cluster.file(), ServerId(1)), "the operator was locked out");
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_servers_key_cannot_lock_the_operator_out() {
    let mut cluster = cluster_with_volumes();
    lie_with_a_servers_key(&mut cluster);
    eventually("the operator is let in", || !is_refused(cluster.file(), ServerId(1)));

    cluster.restart(server(0)).unwrap();
    cluster.settle();
    cluster.restart(server(1)).unwrap();
    cluster.settle();
}

#[test]
fn the_tools_believe_the_coordinators_over_a_server_that_calls_another_revoked() {
    let cluster = cluster_with_volumes();
    let (first, admin) = (&cluster.file().servers[0], cluster.file().client_credential().unwrap());
    // Its partner's calls are refused from then on, but the map has no such revocation.
    let lie = Query::Revoke(serial_of(&cluster, Holder::Server(ServerId(1))), Vec::new());
    let tool = ServerClient::connect(first.address.as_str(), first.id, &admin, PATIENCE);
    tool.unwrap().ask(&lie).unwrap();
    eventually("status hears both", || {
        let status = onecopy_inspect::status(cluster.file());
        status.servers.iter().all(|it| it.problem.is_none())
    });
}

#[test]
fn the_tools_refuse_a_revoked_server() {
    let mut cluster = TestCluster::start(3);
    revoke_elsewhere(&cluster, serial_of(&cluster, Holder::Server(ServerId(2))));
    assert_server_2_is_refused(&cluster);
    (0..3).for_each(|id| cluster.kill(Role::Coordinator(id)));
    assert_server_2_is_refused(&cluster);
    for command in ["status", "audit"] {
        assert!(cluster.onecopy(command).fails("unverified").contains("UNVERIFIED"));
    }
    (0..3).for_each(|id| cluster.restart(Role::Coordinator(id)).unwrap());
    (0..2).for_each(|id| cluster.kill(server(id)));
    assert_server_2_is_refused(&cluster);
}

#[test]
fn the_host_that_revoked_a_key_refuses_it_when_nobody_else_answers() {
    let mut cluster = TestCluster::start(3);
    let serial = serial_of(&cluster, Holder::Server(ServerId(2)));
    cluster.onecopy(&format!("credential revoke {serial}")).ok();
    let others = cluster.processes().into_iter().filter(|&role| role != server(2));
    others.for_each(|role| cluster.kill(role));
    let status = onecopy_inspect::status(cluster.file());
    assert!(status.servers[2].problem.as_ref().unwrap().contains("is revoked"));
}

#[track_caller]
fn assert_server_2_is_refused(cluster: &TestCluster) {
    let status = || {
        let printed = cluster.onecopy("status --json").output().stdout;
        serde_json::from_slice::<serde_json::Value>(&printed).unwrap()["servers"][2].take()
    };
    eventually("status names it", || status()["state"] == "mismatch");
    eventually("an audit names it", || {
        let audit = cluster.onecopy("audit").output();
        let said = [audit.stdout, audit.stderr].concat();
        !audit.status.success() && String::from_utf8_lossy(&said).contains("is revoked")
    });
}

#[test]
fn two_settings_that_name_different_credentials_are_refused() {
    let cluster = cluster_with_volumes();
    let wide = issue(&cluster, "node payments --volumes db").0;
    let narrow = issue(&cluster, "node reports --volumes db --read-only").0;
    let (path, text) = (cluster.dir().join("host.toml"), fs::read_to_string(cluster.file_path()));
    fs::write(&path, format!("credential = \"node-payments.pem\"\n{}", text.unwrap())).unwrap();
    let write = |named| {
        let call = crate::command_for(&cluster, named, "write db 0").cluster(&path);
        call.stdin(&crate::common::pattern(0, 0))
    };
    write(&narrow).fails("remove one of the two settings");
    write(&wide).ok();
}
