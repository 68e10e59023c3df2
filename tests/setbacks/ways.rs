//! The ways in which a volume goes back.

use std::fs;

use onecopy_inspect::status;
use onecopy_launch::Role;

use crate::common::{TestCluster, eventually, let_disks_note_their_commits, server};

pub const VOLUMES: [&str; 3] = ["idle", "busy", "frozen"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Rollback,
    /// Its replica is promoted and overwrites it, and then it is promoted itself.
    SecondSite,
    /// It is deleted, and a backup takes its name.
    Import,
    AcceptedLoss,
    /// The coordinators are restored, and only a server that had been stopped is left.
    Restore,
}

/// What the volumes can go back to.
pub struct Moment {
    way: Way,
    second_site: Option<TestCluster>,
}

impl Way {
    pub fn keep_moment(self, cluster: &mut TestCluster) -> Moment {
        let second_site = (self == Self::SecondSite).then(|| TestCluster::start(2));
        let file = |name| cluster.dir().join(name);
        match (self, &second_site) {
            (_, Some(other)) => each(|name| replicate(name, cluster, other)),
            (Self::Rollback, _) => {
                each(|it| cluster.onecopy(&format!("snapshot create {it}@a")).ok())
            }
            (Self::Import, _) => {
                each(|it| cluster.onecopy(&format!("volume export {it}")).arg(file(it)).ok())
            }
            _ => {
                let_disks_note_their_commits();
                cluster.kill(server(1));
            }
        }
        Moment { way: self, second_site }
    }
}

impl Moment {
    pub fn go_back(&self, cluster: &mut TestCluster) {
        let run = |cluster: &TestCluster, line: String| cluster.onecopy(&line).ok();
        match (self.way, &self.second_site) {
            (_, Some(other)) => each(|name| {
                run(other, format!("volume promote {name} --yes"));
                replicate(name, other, cluster);
                run(cluster, format!("volume promote {name} --yes"))
            }),
            (Way::Rollback, _) => {
                each(|it| run(cluster, format!("snapshot rollback {it}@a --yes")))
            }
            (Way::Import, _) => each(|name| {
                run(cluster, format!("volume delete {name} --yes"));
                cluster.onecopy(&format!("volume import {name}")).arg(cluster.dir().join(name)).ok()
            }),
            (Way::Restore, _) => {
                restore_without_server_0(cluster);
                accept_loss(cluster);
            }
            _ => {
                cluster.kill(server(0));
                cluster.restart(server(1)).unwrap();
                accept_loss(cluster);
            }
        }
    }
}

fn restore_without_server_0(cluster: &mut TestCluster) {
    let coordinators = [0, 1, 2].map(Role::Coordinator);
    coordinators.into_iter().chain([server(0)]).for_each(|role| cluster.kill(role));
    let [survey, plan] = ["survey", "plan"].map(|name| cluster.dir().join(name));
    let surveying = cluster.onecopy("restore survey --server 1 --data");
    surveying.arg(cluster.data_dir(server(1))).arg("--out").arg(&survey).ok();
    let planning = cluster.onecopy("restore plan --accept-data-loss --coordinator 0 --backup");
    planning.arg(cluster.data_dir(coordinators[0])).arg("--out").arg(&plan).arg(survey).ok();
    coordinators.iter().for_each(|&role| fs::remove_dir_all(cluster.data_dir(role)).unwrap());
    let left = coordinators.into_iter().chain([server(1)]);
    for role in left.clone() {
        let applying = cluster.onecopy(&format!("restore apply --{role} --data"));
        applying.arg(cluster.data_dir(role)).arg(&plan).ok();
    }
    left.for_each(|role| cluster.restart(role).unwrap());
}

fn accept_loss(cluster: &TestCluster) {
    eventually("the loss is accepted, and every shard serves", || {
        cluster.onecopy("declare-lost 0 --accept-data-loss --yes").output();
        status(cluster.file()).shards.not_serving.is_empty()
    });
}

fn replicate(name: &str, from: &TestCluster, to: &TestCluster) -> String {
    from.onecopy(&format!("volume replicate {name} --yes --to")).arg(to.file_path()).ok()
}

fn each(command: impl Fn(&'static str) -> String) {
    VOLUMES.into_iter().map(command).for_each(drop);
}
