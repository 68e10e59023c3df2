//! The kinds of fault, and the order in which a run takes them.

use std::{fmt, iter};

use clap::ValueEnum;
use rand::Rng;
use rand::seq::SliceRandom;

/// A kind of fault. The comments are the command's help, and kinds of one family stand together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, ValueEnum)]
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
    /// Cut a server off together with the coordinators' leader (this and all below: --mixed only)
    CutWithLeader,
    /// Kill a server seven times as it catches up
    FlapOften,
    /// End a server's connections at any byte, again and again
    Snaps,
    /// Fill a server's disk by a flood into another volume
    Flood,
    /// Kill the leader's host, with its server
    KillHost,
    /// Freeze the leader's host
    FreezeHost,
    /// Cut the leader's host off
    CutHost,
    /// Hold back all that the leader's host sends
    CutHostOutbound,
    /// Hold back all that is sent to the leader's host
    CutHostInbound,
    /// Restart the leader's host on empty disks
    EmptyHost,
    /// Kill the host of another coordinator
    KillOtherHost,
    /// Hold back all that is sent to the host of another coordinator
    CutOtherHostInbound,
    /// Freeze one thread of a server
    FreezeLane,
    /// Freeze one thread of a server, and kill the leader
    FreezeLaneKillLeader,
    /// Freeze one thread of a server after another, each for about a lease
    StallLanes,
    /// Stall some of a server's connections, while new ones work
    CutOpenLinks,
    /// Stall some of a server's connections, and some of its new ones
    CutSomeLinks,
    /// Kill a server, and start it with another number of threads
    KillAndRecut,
    /// The same, before its partners have taken over
    RecutAtOnce,
    /// Restart the cluster with other numbers of threads
    RecutAll,
    /// Restart each server in turn, once `ok-to-stop` agrees
    CheckedRestart,
    /// Drain a server, throw its disk away, and take it back
    DrainAndErase,
    /// Kill a server as the drain of another begins
    KillInDrain,
    /// Freeze a server until others have its shards, and then kill one of those
    StayAwayAndKill,
    /// Give a server a new credential, and revoke its old one
    Rotate,
    /// Tell a server and the leader to stop at the same moment
    Reboot,
    /// Replace the leader with `add-coordinator`, and kill a server about then
    NewLeader,
    /// Change bits on a server's connections
    BadCable,
    /// Flip a bit in each block on a server's disk, and drain and erase another
    RotInDrain,
    /// The same, and kill the server with the bad disk in the middle
    RotAndKillInDrain,
    /// Give a server's slots their last tenants, as if its disk had lost writes
    LostWrites,
    /// Give a server's slots their neighbours' blocks, and drain it
    Misplaced,
    /// Overwrite a fifth of a dead server's slots, whatever they hold
    Scribble,
    /// Cut off the second half of a dead server's file
    Truncate,
    /// Fail a tenth of a server's reads, while it restarts and another is drained (debug builds only)
    FailingReads,
    /// Spoil each cold block on one of its servers, drain one, and kill any in the middle
    SplitInDrain,
    /// The same rot, and a server stays away until others have its shards
    SplitInAbsence,
    /// The same rot, and any usual fault that keeps every disk
    SplitInFault,
    /// Stall all servers again and again, so that dead writers' bytes wait in their sockets
    Stalls,
    /// Restart a coordinator and two servers as the next release
    UpgradeFirstHalf,
    /// Restart the other coordinators and servers as the next release
    UpgradeSecondHalf,
    /// Restart the first half as the earlier release
    GoBackFirstHalf,
    /// Restart the second half as the earlier release
    GoBackSecondHalf,
    /// Kill a server, and start it as the other release
    KillAndSwitch,
    /// Finalize the upgrade
    Finalize,
    /// Kill a server, and see the earlier release refuse its directory
    GoBackTooLate,
}

impl Kind {
    /// What the mixed load meets unless others are named.
    #[rustfmt::skip]
    pub const USUAL_WHEN_MIXED: [Self; 24] = {
        use Kind::*;
        [
            Kill, Freeze, Cut, OldDisk, KillWithLeader, CutInbound, EmptyDisk, FreezeWithLeader,
            CutOutbound, FlapOften, CutWithNode, OldLeaderDisk, KillNode, Stall, CutFromServers,
            EmptyLeaderDisk, FreezeNode, CutFromNodes, Restart, CutWithLeader, FreezeCoordinators,
            CutNode, Snaps, Flood,
        ]
    };

    /// Those of a run that names none.
    pub fn usual(is_mixed: bool) -> Vec<Self> {
        let kinds = if is_mixed { &Self::USUAL_WHEN_MIXED } else { Self::value_variants() };
        kinds.iter().copied().filter(|kind| kind.is_available() && kind.suits(is_mixed)).collect()
    }

    /// Whether it can be injected under the mixed load, or else under that of nodes' processes.
    pub fn suits(self, is_mixed: bool) -> bool {
        let is_only_mixed = self >= Self::CutWithLeader;
        if is_mixed {
            is_only_mixed || Self::USUAL_WHEN_MIXED.contains(&self)
        } else {
            !is_only_mixed
        }
    }

    /// A release binary has no switch that makes its disk fail.
    pub fn is_available(self) -> bool {
        cfg!(debug_assertions)
            || !matches!(
                self,
                Self::DiskHang | Self::DiskFailSync | Self::DiskFull | Self::FailingReads
            )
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

    /// Whether it is done to the mixed load's blocks, which are written anew before and after it.
    pub fn spoils(self) -> bool {
        (Self::RotInDrain..=Self::Stalls).contains(&self)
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

    /// `count` faults, in rounds that each have all of `kinds`. With a `shuffler`, they come in any order.
    pub fn schedule(
        kinds: Vec<Self>,
        count: usize,
        mut shuffler: Option<impl Rng>,
    ) -> impl Iterator<Item = Self> {
        let round = move || {
            let mut round = kinds.clone();
            shuffler.iter_mut().for_each(|rng| round.shuffle(rng));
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
