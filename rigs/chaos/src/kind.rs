//! The kinds of fault, and the order in which a run takes them.

use std::{fmt, iter};

use clap::ValueEnum;
use rand::Rng;
use rand::seq::SliceRandom;

/// A kind of fault. The comments are the command's help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// Kill a server
    Kill,
    /// Freeze a server
    Freeze,
    /// Freeze a server for about as long as its partners wait for it
    Stall,
    /// Kill a server, and again while it catches up
    Flap,
    /// Kill a server and the coordinators' leader at once
    KillWithLeader,
    /// Freeze a server and the coordinators' leader at once
    FreezeWithLeader,
    /// Kill a server, then all the others while it catches up
    KillSurvivors,
    /// Kill a database node
    KillNode,
    /// Freeze a database node
    FreezeNode,
    /// Kill the coordinators' leader
    KillLeader,
    /// Freeze every coordinator
    FreezeCoordinators,
    /// Cut a server off from everyone
    Cut,
    /// Hold back all that a server sends
    CutOutbound,
    /// Hold back all that is sent to a server
    CutInbound,
    /// Cut a server off together with one database node
    CutWithNode,
    /// Cut a server off from the other servers only
    CutFromServers,
    /// Cut a server off from the database nodes only
    CutFromNodes,
    /// Cut a database node off from everyone
    CutNode,
    /// Hold back what a database node sends, kill it, and then let that through
    LateWrites,
    /// Restart a server on an earlier copy of its disk
    OldDisk,
    /// Restart a server on an empty disk
    EmptyDisk,
    /// Restart the coordinators' leader on an earlier copy of its disk
    OldLeaderDisk,
    /// Restart the coordinators' leader on an empty disk
    EmptyLeaderDisk,
    /// Delete a running server's directory
    DeleteDirectory,
    /// Delete the directory of the coordinators' running leader
    DeleteLeaderDirectory,
    /// Put an earlier copy in place of a running server's directory
    ReplaceDirectory,
    /// Put an earlier copy in place of the running leader's directory
    ReplaceLeaderDirectory,
    /// Restart a server and the leader on empty directories, and later on their real ones
    UnmountedHost,
    /// Restart every server and coordinator on an empty directory, then each on its real one
    UnmountedCluster,
    /// Start a copy of a server beside it
    CloneServer,
    /// Kill every server and coordinator at once
    Restart,
    /// Restart each server in turn with SIGTERM
    RollingRestart,
    /// Drain a server, and add it again once it is empty
    Drain,
    /// Drain a server, and kill any server while its shards move
    KillInMove,
    /// Kill a server until its shards are mirrored elsewhere
    StayAway,
    /// Add a new server, then drain another for good
    AddServer,
    /// Kill a server, and replace it with a new one
    ReplaceServer,
    /// Go to five coordinators, kill their leader, and go back to three
    AddCoordinators,
    /// Replace the coordinators' leader with a new one
    ReplaceLeader,
    /// Replace the leader, and kill it and a server at any step of that
    KillInChange,
    /// Replace the leader, and cut it and a server off at any step of that
    CutInChange,
    /// Replace the leader, and at any step kill a server and empty a staying coordinator's disk
    EmptyDiskInChange,
    /// Spoil blocks on a server's disk, and wait for the scrub
    Rot,
    /// Damage blocks, heads and journal pages in a running server's file
    Damage,
    /// The same, while another server is drained
    DamageInDrain,
    /// The same, while that server is drained
    DamageInOwnDrain,
    /// The same, while a new server is added and that one is drained for good
    DamageInGrowth,
    /// Hang a server's disk (debug builds only)
    DiskHang,
    /// Fail a server's fsync (debug builds only)
    DiskFailSync,
    /// Fill a server's disk (debug builds only)
    DiskFull,
}

impl Kind {
    /// Every kind that this build can inject.
    pub fn all() -> Vec<Self> {
        Self::value_variants().iter().copied().filter(|kind| kind.is_available()).collect()
    }

    /// A release binary has no switch that makes its disk fail.
    pub fn is_available(self) -> bool {
        cfg!(debug_assertions)
            || !matches!(self, Self::DiskHang | Self::DiskFailSync | Self::DiskFull)
    }

    /// Whether it needs a third server.
    pub fn moves_shards(self) -> bool {
        use Kind::*;
        matches!(self, Drain | KillInMove | StayAway | DamageInDrain | DamageInOwnDrain)
    }

    /// Whether it leaves damage in a file, which the cluster must mend.
    pub fn damages(self) -> bool {
        use Kind::*;
        matches!(self, Rot | Damage | DamageInDrain | DamageInOwnDrain | DamageInGrowth)
    }

    /// Whether every call may wait until it ends, as no majority of the coordinators is up.
    pub fn stops_service(self) -> bool {
        matches!(self, Self::Restart | Self::FreezeCoordinators)
    }

    pub fn needs_proxies(self) -> bool {
        use Kind::*;
        matches!(
            self,
            Cut | CutOutbound
                | CutInbound
                | CutWithNode
                | CutFromServers
                | CutFromNodes
                | CutNode
                | LateWrites
                | CutInChange
        )
    }

    /// `count` faults, in shuffled rounds that each have all of `kinds`.
    pub fn schedule(kinds: &[Self], count: usize, mut rng: impl Rng) -> impl Iterator<Item = Self> {
        let round = move || {
            let mut round = kinds.to_vec();
            round.shuffle(&mut rng);
            round
        };
        iter::repeat_with(round).flatten().take(count)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no kind is skipped").get_name())
    }
}
