//! A revoked key answers at its coordinator's or its server's address.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use onecopy_auth::{Credential, Holder, Stream};
use onecopy_cluster::messages::{Answer, Hello, Purpose, Reply, ToLink, Welcome};
use onecopy_cluster::{ClusterFile, Control, CoordinatorEntry, Interest, MapLink, Role, VoterSet};
use onecopy_net::admin::ServerClient;
use onecopy_protocol::guard::Guard;
use onecopy_wire::ServerId;
use onecopy_wire::frame::{Greeting, decode};
use onecopy_wire::inspect::{self, Query};
use onecopy_wire::map::{MapUpdate, Volumes};
use onecopy_wire::version::Build;

use crate::cluster_with_volumes;
use crate::common::{PATIENCE, TestCluster, eventually, server};
use crate::revocation::{revoke_elsewhere, serial_of};
use crate::wire::Wire;
use crate::wire::framed;

const TRUE_ONES: [Role; 2] = [Role::Coordinator(0), Role::Coordinator(1)];
/// How long the impostor has the caller to itself.
const TRIAL: Duration = Duration::from_secs(1);

/// It says that the true coordinators are revoked, and that there are no volumes.
struct Impostor {
    /// A cluster file that leads to it.
    file: ClusterFile,
    hellos: Arc<AtomicUsize>,
}

impl Impostor {
    /// It claims the set of `ids`, all at its own address.
    fn start(cluster: &TestCluster, ids: &[u32], leads: bool) -> Self {
        let (listener, mut file) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.file().clone());
        file.coordinators[2].address = listener.local_addr().unwrap().into();
        let members = ids.iter().map(|&id| CoordinatorEntry { id, ..file.coordinators[2].clone() });
        let voter_set = VoterSet { generation: 99, members: members.collect() };
        let link =
            MapLink::start(&file, file.client_credential().unwrap(), Interest::Everything, drop);
        link.first_map(PATIENCE).unwrap();
        let welcome = Welcome { build: Build::THIS, voter_set, epoch: link.mark().epoch, leads };
        let accused = TRUE_ONES.map(|role| serial_of(cluster, role.into()));
        let opening =
            [framed(&Reply::<()>::Revoked(accused.into())), framed(&Reply::Message(welcome))];
        let (key, hellos) = (file.credential_of(Role::Coordinator(2)).unwrap(), Arc::default());
        let counter = Arc::clone(&hellos);
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let (key, opening, counter) = (key.clone(), opening.concat(), Arc::clone(&counter));
                thread::spawn(move || pretend(socket, &key, &opening, &counter));
            }
        });
        Self { file, hellos }
    }
}

fn pretend(
    socket: TcpStream,
    key: &Credential,
    opening: &[u8],
    hellos: &AtomicUsize,
) -> Option<()> {
    let mut wire = Wire::new(Stream::accept(socket, key).ok()?);
    let hello: Hello = decode(&wire.next_body().ok()?).unwrap();
    hellos.fetch_add(1, SeqCst);
    wire.stream.send(opening).ok()?;
    if hello.caller.purpose == Purpose::Link {
        let unasked = ToLink::Update(Default::default(), MapUpdate::default());
        wire.stream.send(&framed(&Reply::Message(unasked))).ok()?;
    }
    loop {
        wire.next_body().ok()?;
        wire.stream.send(&framed(&Reply::Message(Answer::Volumes(Volumes::default())))).ok()?;
    }
}

fn cluster_without_coordinator_2() -> TestCluster {
    let mut cluster = cluster_with_volumes();
    cluster.kill(Role::Coordinator(2));
    revoke_elsewhere(&cluster, serial_of(&cluster, Holder::Coordinator(2)));
    cluster
}

#[test]
fn a_revoked_key_is_not_believed_though_it_answers_first() {
    let cluster = cluster_without_coordinator_2();
    let claims = [(&[2][..], true), (&[2, 7, 8], true), (&[0, 1, 2], false)];
    for impostor in claims.map(|(ids, leads)| Impostor::start(&cluster, ids, leads)) {
        let file = &impostor.file;
        let follow =
            || MapLink::start(file, file.client_credential().unwrap(), Interest::Everything, drop);
        cluster.freeze_together(TRUE_ONES).unwrap();
        let (control, link) = (Control::new(file), follow());
        eventually("it has been dialled", || impostor.hellos.load(SeqCst) > 0);
        assert!(control.clone().with_timeout(TRIAL).volumes().is_err());
        assert!(link.first_map(Duration::ZERO).is_err());
        Guard::MajorityVouchesForCoordinator.without(follow).first_map(PATIENCE).unwrap();

        TRUE_ONES.into_iter().for_each(|role| cluster.thaw(role).unwrap());
        assert_eq!(control.clone().with_timeout(PATIENCE).volumes().unwrap().by_id.len(), 2);
        assert_eq!(link.first_map(PATIENCE).unwrap().volumes.by_id.len(), 2);
        eventually("the roll call names it", || {
            control.coordinators()[2].problem.as_ref().is_some_and(|it| it.contains("is revoked"))
        });
    }
}

#[test]
fn a_server_that_restarts_says_no_hello_to_a_revoked_key() {
    let mut cluster = cluster_without_coordinator_2();
    let (impostor, path) = (Impostor::start(&cluster, &[2], true), cluster.dir().join("old.toml"));
    impostor.file.save(&path).unwrap();
    cluster.set_cluster_file(server(0), path);
    cluster.kill(server(0));
    cluster.freeze_together(TRUE_ONES).unwrap();
    let log = cluster.log_path(server(0)).to_owned();
    let before = fs::read(&log).unwrap().len();
    cluster.restart(server(0)).unwrap();
    eventually("it names the key", || {
        assert_eq!(impostor.hellos.load(SeqCst), 0);
        fs::read_to_string(&log).unwrap()[before..].contains("of coordinator 2 is revoked")
    });
    TRUE_ONES.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    cluster.wait_until(PATIENCE, |status| status.healthy).unwrap();
}

// Nothing that this command can reach knows of the revocation.
#[test]
fn a_command_that_reaches_only_a_revoked_server_refuses_it() {
    let mut cluster = cluster_with_volumes();
    let (mut file, id) = (cluster.file().clone(), ServerId(0));
    let (admin, key) = (file.client_credential().unwrap(), file.credential_of(server(0)).unwrap());
    let tool = ServerClient::connect(file.servers[0].address.as_str(), id, &admin, PATIENCE);
    let answer = tool.unwrap().ask(&Query::Status).unwrap();
    let inspect::Answer::Status(status) = &answer else { panic!("{answer:?}") };
    let echo = framed(&Greeting::Echo(status.member, Vec::new()));
    let script =
        [Vec::new(), echo, framed(&Greeting::Welcome(status.member, Build::THIS)), framed(&answer)];
    revoke_elsewhere(&cluster, key.serial());
    cluster.processes().into_iter().for_each(|role| cluster.kill(role));

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    file.servers[0].address = listener.local_addr().unwrap().into();
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let mut wire = Wire::new(Stream::accept(socket, &key).unwrap());
            let _ = script
                .iter()
                .try_for_each(|it| wire.next_body().and_then(|_| wire.stream.send(it)));
        }
    });
    let path = cluster.dir().join("astray.toml");
    file.save(&path).unwrap();
    let unverified = |command: &str| {
        let mut printed = String::new();
        // A command gives up on a server that is short of CPU. It must fail then too.
        eventually("the command has heard the server", || {
            let output = cluster.onecopy(command).cluster(&path).output();
            printed = String::from_utf8(output.stdout).unwrap();
            assert!(!output.status.success(), "{printed}");
            String::from_utf8_lossy(&output.stderr).contains("unverified")
        });
        printed
    };
    let report = |command: &str| -> serde_json::Value {
        serde_json::from_str(&unverified(&format!("{command} --json"))).unwrap()
    };
    let status = report("status");
    assert!(status["servers"][0]["pid"].is_number(), "it was not heard: {status}");
    assert_eq!([&status["verified"], &status["healthy"], &status["settled"]], [false; 3]);
    assert_eq!([&report("audit")["verified"], &report("lost-blocks")["verified"]], [false; 2]);
    assert!(unverified("status").contains("UNVERIFIED"));
    let options =
        onecopy_client::Options { connect_timeout: Duration::from_secs(2), ..Default::default() };
    assert!(onecopy_client::Client::connect(&file, options).is_err());
}
