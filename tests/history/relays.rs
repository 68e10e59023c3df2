//! A node or a tool that is cut from a server. Only its own cluster file leads through the cut.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use onecopy_client::{Client, Options, Placement, Volume};
use onecopy_cluster::ClusterFile;
use onecopy_inspect::status;
use onecopy_net::NetError;
use onecopy_net::admin::ServerClient;
use onecopy_wire::ServerId;

use crate::common::{PATIENCE, TestCluster, assert_holds, eventually, fill, server};
use crate::restored::Route;
use crate::{BLOCKS, expect_warning, filled};

/// A cluster file whose way to server 0 can be cut and mended.
struct Cable {
    file: ClusterFile,
    route: Route,
    is_cut: Arc<AtomicBool>,
}

impl Cable {
    fn to_first(cluster: &TestCluster) -> Self {
        let (route, mut file) = (Route::new(), cluster.file().clone());
        let is_cut = Arc::new(AtomicBool::new(false));
        let refuses = Arc::clone(&is_cut);
        let address = &mut file.servers[0].address;
        *address = route.to_if(address.clone(), move || !refuses.load(SeqCst));
        Self { file, route, is_cut }
    }

    fn cut(&self) {
        self.is_cut.store(true, SeqCst);
        self.route.reset();
    }
}

fn open(file: &ClusterFile) -> Volume {
    let options = Options { cache: 0, timeout: PATIENCE, ..Options::default() };
    Client::connect(file, options).unwrap().volume("v").unwrap()
}

#[test]
fn a_cut_node_is_served_whichever_relay_dies_and_status_names_its_link_until_that_is_mended() {
    let mut cluster = filled(TestCluster::start(3));
    let cable = Cable::to_first(&cluster);
    let volume = open(&cable.file);
    assert_holds(&volume, BLOCKS, 1);
    cable.cut();
    for (round, relay) in [(2, 1), (3, 2)] {
        cluster.kill(server(relay));
        fill(&volume, BLOCKS, round, Placement::Uncached);
        let link = format!("to server 0 (server {} relays)", 3 - relay);
        expect_warning(&cluster, "node-cut-off", &link);
        cluster.restart(server(relay)).unwrap();
        cluster.settle();
        assert_holds(&volume, BLOCKS, round);
    }
    cable.is_cut.store(false, SeqCst);
    eventually("the node has left its relay", || {
        status(cluster.file()).warnings.iter().all(|it| it.code != "node-cut-off")
    });
    assert_holds(&volume, BLOCKS, 3);
}

#[test]
fn the_only_server_that_a_node_reaches_may_not_be_stopped_even_if_that_node_may_only_read() {
    let cluster = filled(TestCluster::start(2));
    let issued = cluster.onecopy("credential issue node reports --volumes v --read-only").json();
    let may_stop = |id| cluster.onecopy(&format!("ok-to-stop {id}")).output().status.success();
    for credential in [cluster.file().credential.clone(), issued["file"].as_str().map(Into::into)] {
        let mut cable = Cable::to_first(&cluster);
        cable.file.credential = credential;
        cable.cut();
        let volume = open(&cable.file);
        eventually("the pair is whole, and only server 0 may stop", || {
            assert_holds(&volume, BLOCKS, 1);
            status(cluster.file()).settled && !may_stop(1) && may_stop(0)
        });
        drop(volume);
        eventually("no node needs server 1", || may_stop(1));
    }
}

#[test]
fn the_commands_work_on_a_host_whose_dials_to_a_server_get_no_answer() {
    let cluster = filled(TestCluster::start(2));
    let (silent, mut file) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.file().clone());
    file.servers[0].address = silent.local_addr().unwrap().into();
    let [path, image] = ["cut.toml", "v.img"].map(|it| cluster.dir().join(it));
    file.save(&path).unwrap();
    let run = |command: &str| cluster.onecopy(&format!("{command} --cluster {}", path.display()));
    run("status --wait 90s").ok();
    run(&format!("volume export v {}", image.display())).ok();
    run(&format!("volume import w {}", image.display())).ok();
    crate::expect(&cluster, "w", 1);
}

#[test]
fn a_server_relays_only_to_the_others_in_the_map_and_for_no_server() {
    let cluster = TestCluster::start(2);
    let (file, admin) = (cluster.file(), cluster.file().client_credential().unwrap());
    let relay = (file.servers[0].address.as_str(), Some(ServerId(0)));
    let dial =
        |to, credential| ServerClient::connect_probed(relay, ServerId(to), credential, PATIENCE);
    let refuses = |to, credential, words| {
        eventually(
            words,
            || matches!(dial(to, credential), Err(NetError::Refused(why)) if why.contains(words)),
        );
    };
    eventually("it relays to its partner", || dial(1, &admin).is_ok());
    refuses(0, &admin, "server 0 is none");
    refuses(7, &admin, "server 7 is none");
    let partners = file.credential_of(server(1)).unwrap();
    refuses(1, &partners, "does not allow");
}
