//! Names for the checks that carry the promises, so that tests can prove that each is needed.
//!
//! A guard can be switched off only with the `sabotage` feature in a build with debug assertions.
//! In any other build [`Guard::holds`] is the constant `true`.

/// A safety check. The numbers are those of the rules in `docs/protocol.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// 1: a RAM copy is dropped before the block is granted.
    BreakBeforeMake,
    /// 2: a notice counts only if the directory shows its grant.
    NoticeNamesGrant,
    /// 2: a load that a write overtook installs and grants nothing.
    LoadStillCurrent,
    /// 2: a load installs or grants nothing if another copy appeared meanwhile.
    LoadStillAbsent,
    /// 3: shedding a population keeps its release.
    ReleaseNeverShed,
    /// 4: a writer hides its own frame first.
    WriterHidesFrame,
    /// 73: a frame ends, and none is made, under a write whose caller has gone or run out of time.
    OrphanHidesFrame,
    /// 73: a write keeps no frame if its caller can go unnoticed.
    TiedWriterHidesFrame,
    /// 73: nor on a connection to a server that would free the grant.
    KeptFrameNeedsVersion,
    /// 73: a retry gets no grant while a later write is under way, as its node may have forgotten that.
    RetryIsNotRegranted,
    /// 4: a check, which may cross a grant on its way, leaves that grant standing.
    CheckFreesNoGrant,
    /// 5: a recall hides the frame.
    RecallHidesFrame,
    /// 6: a loan answers only callers who asked before its request was sent.
    LoanForEarlierCallers,
    /// 6: a later caller takes a loan only if its own check shows the same version.
    CheckNamesVersion,
    /// 6: a read never joins a load that began before the last commit.
    JoinOnlyCurrentLoad,
    /// 7: a commit waits for the previous holder.
    CommitAfterRecall,
    /// 7: a commit waits for the mirror's disk.
    CommitAfterMirror,
    /// 7: a commit waits for the primary's disk.
    CommitAfterOwnDisk,
    /// A record counts as stored only once its commit is sealed.
    RecordsAwaitSeal,
    /// 7: a mirror reports a write as durable at its seal, and not at its flush.
    MirrorReportsSealApart,
    /// 7: a commit waits for the seals, though its note did not.
    CommitAfterEverySeal,
    /// 20: a note waits until every in-sync disk has flushed.
    NoteAfterEveryFlush,
    /// 20: and until a lone disk has given the write back.
    NoteAfterReadBack,
    /// 20: before version 7 it waits for the seals.
    EarlyNoteAwaitsVersion,
    /// 20: a start keeps a last commit that looks torn, if the floor covers one of its writes.
    StartKeepsWitnessedCommit,
    /// 20: and drops any other.
    StartDropsUnwitnessedCommit,
    /// 8: a retry is looked up in the receipts.
    RetryAppliesOnce,
    /// 8: a first attempt is not.
    OnlyRetryHasReceipt,
    /// 8: a receipt counts only for a write of the same block, bytes and condition.
    ReceiptNamesWrite,
    /// 8: a receipt also names the moment at which its write was first sent.
    ReceiptNamesMoment,
    /// 8: that moment is mixed with a random number.
    MomentHasNonce,
    /// 8: a receipt from before a write's first attempt is not its own.
    ReceiptFollowsAttempt,
    /// 8: a node sends no write whose receipt would displace one that it may still need.
    WritesFitReceipts,
    /// 8: a primary that may forget receipts tells its nodes how far the shard has got.
    PrimaryTellsFloor,
    /// 9: shipped bytes are checked against the checksum of their grant.
    ShippedBytesChecked,
    /// 80: a block that was compressed in RAM is checked against its writer's checksum.
    ExpandedBytesChecked,
    /// 10: a node's lease runs out.
    NodeLeaseExpires,
    /// 10: a holder's lease ends before its giver's, whatever their clocks' rates.
    LeaseAllowsForDrift,
    /// 10: a holder whose wall clock jumps ahead gives its leases up.
    JumpEndsLeases,
    /// 11: a primary answers only under a lease from its mirror.
    PrimaryNeedsLease,
    /// 11: it also needs a lease from a majority of the coordinators.
    PrimaryNeedsMajority,
    /// 11: before version 7 its partner passes that lease on, in case only the partner reaches them.
    PartnerPassesLease,
    /// 11: a coordinator gives that lease only once it has caught up.
    GiverHasCaughtUp,
    /// 11: it gives none for a term that an entry of its log may end, committed or not.
    GiverReadsItsLog,
    /// 11: it gives none to a server of another history or epoch.
    GiverOfOwnEpoch,
    /// 57: promises make a majority only if their givers take each other for coordinators.
    GiversKnowEachOther,
    /// 12: a new primary waits out the old term's leases.
    Fence,
    /// 12: the fast fence waits for every node on the old primary's roster.
    FastFenceHearsAll,
    /// 12: a new primary answers nothing until its disk shows its term.
    TermStoredFirst,
    /// 12: a primary answers only the nodes that its mirror knows of.
    ServesOnlyRoster,
    /// 11: a node that has hung up stays on the roster while it has a session.
    RosterKeepsSessions,
    /// 12: the fast fence waits out the lease that the primary gave itself while it was alone.
    FastFenceAwaitsSelfLease,
    /// 12: a new primary caches nothing before the timed fence.
    CachesAfterTimedFence,
    /// 13: a reclaim needs the current version.
    ReclaimNeedsVersion,
    /// 14: a mirror leaves the map before a write commits without it.
    DropMirrorInMap,
    /// 14: a server drops no partner that has not answered it in the coordinators' epoch.
    DroppedPartnerKnewEpoch,
    /// 14: a primary proposes a new mirror only once its own disk says so.
    NomineeIsDurable,
    /// While a primary awaits a nominee, its mirror does not take over.
    DoubtReachesMirror,
    /// 14: once the coordinators have all restarted, a shard waits for each server that may have led it.
    ColdStartAwaitsHeirs,
    /// 14: a server is muted before the last look at whether it runs, and until it is given up.
    LostServerIsMuted,
    /// 14: the leader votes against the end of a failed link that does not answer it.
    LeaderVotes,
    /// 14: a node votes against the end to which it lags.
    NodesVote,
    /// 14: if they do not decide, the end whose links with more partners have failed is out.
    PartnersVote,
    /// 14: some heartbeats follow a block.
    ProbesCarryBlocks,
    /// 14: a partner that answers too late for a lease has failed.
    LatePartnerFails,
    /// 18: a link whose answers are late, though both its lanes are at ease, is judged.
    DelayedLinkIsJudged,
    /// 19: a process that falls silent for every observer at once is out sooner.
    PlainSilenceIsEnough,
    /// 19: a reset link passes for its partner's end only once somebody else has answered.
    ResetNeedsAnswer,
    /// 19: it does not after a pause that was long enough for the partner to hang up.
    PauseExplainsReset,
    /// 19: but not while it answers the leader's own probe.
    AnsweredProbeAcquits,
    /// 19: nor if one of its links has lately been late.
    OnlySuddenSilenceIsPlain,
    /// A link that has a standing queue at a low rate is reported.
    NarrowLinkFails,
    /// 14: in a tie, only a server that some node finds prompt drops its mirror.
    OnlyPromptServerJudges,
    /// 14: a server that the nodes reach by no way is out, whatever its partners hear.
    UnreachedServerIsOut,
    /// 14: a node that cannot reach a primary hears from its successor.
    PartnerTellsWhoLeads,
    /// 72: a node's plain writes pass its waiting update in one batch of losers at most.
    WritesPassUpdateOnce,
    /// 83: a node that is cut from a server finds another way to it.
    CutNodeIsRelayed,
    /// 83: while many servers are late, it has one search under way, and one dial that no call waits for.
    CrowdTakesTurns,
    /// 84: the end of a relayed connection counts as its node's silence.
    RelayedCloseIsSilence,
    /// 15: a deposed primary voids what it has in RAM.
    DeposedEmptiesRam,
    /// 16: a resync copy never overwrites a live write.
    CopyYieldsToWrite,
    /// 16: a resync ends only once each write that took a copy's place has committed.
    OvertakingWriteCommitsFirst,
    /// 16: and only once commits wait for the newcomer, and it has flushed every write before those.
    NewcomerCatchesUpFirst,
    /// 16: a nearly full disk stores none of a resync's receipts.
    FullDiskTakesNoReceipts,
    /// 16: a region that was listed only after the newcomer's hint is done once its digests agree.
    HintIsVerified,
    /// 16: resync also undoes writes that only the newcomer holds.
    ResyncUndoesExtras,
    /// 17: a hand-over ends every session first.
    HandOverEndsSessions,
    /// 20: after a restart of both, the disk that is further ahead leads.
    FurthestDiskLeads,
    /// 20: a disk that is behind the floor or a node's memory does not lead.
    BehindDiskRefuses,
    /// 20: nor does one whose history has skipped a version that a node has seen.
    SkippedVersionRefuses,
    /// 20: a term that begins from disks alone skips more versions, so its gap outlasts those of failovers.
    RestartSkipsMore,
    /// 20: a primary commits only what its witness knows to be on its disks.
    CommitIsWitnessed,
    /// 20: a coordinator takes no note of a term that its map or its log may have ended.
    EndedTermIsRefused,
    /// 20: it takes a position only from the primary that its map names, in that term.
    GiverKnowsPrimary,
    /// 20: it answers only once it has flushed that position.
    AnswerFollowsFlush,
    /// 20: a witness is a majority of the coordinators.
    WitnessIsMajority,
    /// 20: all of them have answered the same note.
    MajorityOfOneNote,
    /// 20: and within a lease of its sending.
    WitnessWithinLease,
    /// 20: the highest of their answers is the one that counts.
    HighestAnswerCounts,
    /// 20: a new primary takes a majority's answer as its floor, before it lends, marks or undoes.
    NewPrimaryAsksMajority,
    /// 20: a restarted server asks a majority before it proposes to lead.
    CandidateAsksMajority,
    /// 20: a position from before an accepted loss counts for nothing.
    LossVoidsPositions,
    /// 20: before version 7, a primary that cannot reach the witness tells it by way of its partner.
    PartnerRelaysNote,
    /// 20: a coordinator flushes a position that only a request for a lease has brought.
    LostNoteIsFlushed,
    /// 20: a primary that keeps raising the floor does not keep its mirror from taking over.
    TakeoverOutrunsFloor,
    /// 21: a restarted coordinator catches up before it votes or acknowledges.
    CoordinatorRecovers,
    /// 21: a leader commits an entry before it hands its image to one that recovers.
    ImageFollowsCommit,
    /// 21: one that starts from the most advanced log takes the highest vote of all.
    RecoveryKeepsHighestVote,
    /// 21: it compares the logs only once the same processes have answered twice.
    RecoveryAsksTwice,
    /// 21: the image that one leaves as it stops serves only its very next process.
    ShutdownImageServesOnce,
    /// 21: a coordinator votes on its own disk only by the watermarks of its killed process.
    OnlyWatermarksVouch,
    /// 21: that disk must have every vote, entry and position that they show.
    DiskCoversWatermarks,
    /// 21: they show the entries that it applied before its own disk had them.
    WatermarksHaveApplied,
    /// 21: half of the voters must have seen no other process in its place since.
    ResumerFollowsDirectly,
    /// 21: none of those may be a process that the killed one refused.
    ResumerKeepsItsFellows,
    /// 56: a set does not start on disks from before a change that one of its hosts remembers.
    EndedSetStaysEnded,
    /// 21: a set of coordinators applies nothing after the entry that names the next.
    LastEntryEndsSet,
    /// 21: a coordinator answers only its own set's requests.
    RequestsNameSet,
    /// 21: a leader's decision is void if more than floors have changed since it read the map.
    DecisionNamesRevision,
    /// 21: it is also void if it replaces a shard's entry whose floor has risen since.
    DecisionNamesFloors,
    /// 21: a restarted coordinator takes over the positions of a voting majority, or of all the others.
    RecoveryMergesPositions,
    /// 21: it flushes them before it votes or takes a note.
    RecoveryFlushesPositions,
    /// 21: the image that one leaves as it stops has its positions.
    ShutdownImageHasPositions,
    /// 21: a coordinator that holds the entry which closes its set takes no note.
    ClosedSetTakesNoNote,
    /// 21: the positions of a majority go into the map before the next set takes that over.
    NextSetInheritsPositions,
    /// 21: each of that majority knows that the set is closed.
    ClosedVotersAreRead,
    /// 21: the leader copies its positions into the map every second.
    LeaderCopiesPositions,
    /// 21: it reads the others' too, as a server's notes may not reach it.
    LeaderReadsOthersPositions,
    /// 21: it copies a shard's just before it judges a new primary.
    LeaderJudgesByPositions,
    /// 21: a command that judges a disk goes by the positions of a majority.
    CommandAsksMajority,
    /// 55: a coordinator drops the positions of another history.
    PositionsOfOwnHistory,
    /// 56: a coordinator's host keeps its positions, for when its directory is empty.
    HostRemembersPositions,
    /// 56: a directory that has lost only its positions counts as empty.
    LostPositionsCountAsEmpty,
    /// 55: a coordinator takes no image, and no peer, that rules out what it has committed.
    HistoriesStayApart,
    /// 56: coordinators found no cluster while any of them can tell that there was one.
    FoundsOnce,
    /// 56: a majority of empty directories takes no map that is older than their hosts remember.
    EmptyMajorityWaits,
    /// 57: a coordinator answers only the process that it finds at the sender's address.
    PeersAreVetted,
    /// 57: a restarted one votes only once a majority has found it at that address.
    MajorityVetsSuccessor,
    /// 57: two voters that descend from no run in common refuse each other.
    VotersShareLineage,
    /// 57: a new set starts without a member only if no process but those that it was handed to has shown up.
    FoundersStartAlone,
    /// 58: a caller believes a leader only in an epoch that a majority of the addresses has shown.
    LeaderOfShownEpoch,
    /// 58: a caller believes a coordinator only if a majority has not listed it as revoked.
    MajorityVouchesForCoordinator,
    /// 58: a server admits only callers of its own epoch.
    CallerOfOwnEpoch,
    /// 58: a primary acknowledges no write in an epoch that its disk does not show.
    NoteFollowsStoredEpoch,
    /// 58: a server with no mark takes its volumes for older than any that the epoch has made.
    UnmarkedServerPredatesEpoch,
    /// A server takes no map whose version is below that of its directory.
    MapKeepsVersion,
    /// A restored map has the highest version that the backup or a survey shows.
    RestoreKeepsVersion,
    /// 59: a mirror takes no map that lacks what its primary had seen.
    MirrorTakesMark,
    /// 60: a server whose files have gone acknowledges no write, and stays for its last copies.
    FilelessServerEvacuates,
    /// 60: it leaves the lead to a partner that has restarted with every acknowledged write.
    FilelessServerDefers,
    /// 21: an older map is ignored.
    MapNeverGoesBack,
    /// 22: a server whose disk hangs or is slow leaves service.
    HungDiskFails,
    /// 22: no verdict leaves a worse disk alone in place of a better one.
    WorseDiskAccusesNobody,
    /// 22: a disk that fails its reads orders no write unless a mirror takes it too.
    FailingDiskNeedsMirror,
    /// 22: a write that no mirror takes commits only once the disk has given it back.
    LoneWriteIsReadBack,
    /// 22: so do the writes that are under way when a primary drops its mirror.
    WritesUnderWayAreReadBack,
    /// 22: a suspect disk reads every block back before that counts as flushed.
    SuspectDiskReadsBack,
    /// 22: only good reads of the kind that failed end a disk's failing.
    ReadsClearOwnKind,
    /// 52: only one process of a server may propose, and a second one exits.
    OneRunProposes,
    /// 52: a server keeps the link with a partner that speaks, whoever else dials in its name.
    LivePartnerStays,
    /// 52: a primary that has ordered less than its term is known to have committed stops serving.
    SetBackPrimaryRefuses,
    /// 53: a node that answers keeps its connection and its sessions, whoever else dials in its name.
    LiveNodeStays,
    /// 53: another lane of a connected node is let in only if the node owns to the dial.
    NodeVouchesForLanes,
    /// 10: a hello ends only the sessions of the node's lane that says it.
    HelloEndsOwnLaneOnly,
    /// 54: a term's versions start past all that the map knows earlier terms to have reached.
    TermStartsPastEarlier,
    /// 54: they also start past the primary's disk, which may have moved on since its proposal.
    TermStartsPastDisk,
    /// 36: while either of two followers may be the mirror, a primary needs the leases of both.
    LeaseFromEveryFollower,
    /// 36: a commit waits for the newcomer's disk as well as the mirror's.
    CommitAfterNewcomer,
    /// 37: a server stops freeing a shard that is given back to it.
    ReturningShardSpared,
    /// 44: a server that has left a shard frees nothing while its entry lists former holders.
    FormerHolderKeepsBlocks,
    /// 44: the holders read all their blocks before they let the former ones go.
    HoldersReadFirst,
    /// 44: no former holder frees a shard while a holder has an unconfirmed block of it.
    UnconfirmedFreesNoCopy,
    /// 46: a block from the store's format 1 is confirmed only if both copies are equal.
    UnconfirmedIsCompared,
    /// 46: nor is it served or copied while no second copy agrees.
    LoneCrcIsBarred,
    /// 46: a copy that is alone is on the list of damaged blocks, and is asked about until it is not.
    LoneCrcIsAskedAgain,
    /// 46: it passes for a write that was never mirrored only on the word of its mirror of that time.
    OnlyPartnerVouches,
    /// 48: a disk on which several blocks have turned out damaged is read in full.
    DamagedDiskIsReread,
    /// 48: so is one that may be a copy of a running server's.
    OldDiskIsReread,
    /// A pass leaves out only what it has itself read, before an orderly stop.
    NewPassReadsAll,
    /// 48: a suspect disk's shards move to servers that have room.
    SuspectDiskIsDrained,
    /// 48: no former holder frees a shard while a holder's disk is suspect or being reread.
    SuspectDiskFreesNoCopy,
    /// 44: nor while such a holder is out, and a drained one not while the shard has one copy.
    AbsentHolderFreesNoCopy,
    /// 44: a mirror that was out reads the whole shard before a former holder frees it.
    ReturnedMirrorReadsFirst,
    /// 48: a write that a power cut tore does not count against its disk.
    TornWriteIsNoWear,
    /// 42: a repair never overwrites a later write.
    MendYieldsToWrite,
    /// 42: a repair is flushed and read back before it replaces a block's bytes.
    RepairIsReadBack,
    /// 42: a resync's copy of a version that the newcomer has kept is stored as a repair, and one that
    /// the primary cannot read leaves the newcomer's alone.
    ResyncSparesOwnCopy,
    /// 42: a block leaves flash only once its copy has been read back from the disk behind.
    DemotionIsReadBack,
    /// 41: a damaged block is asked for until it is repaired.
    DamagedIsAskedAgain,
    /// 45: an unacknowledged write that a crash tore is undone before its disk leads.
    TornWriteUndone,
    /// 45: a disk reads the writes that only it has before it leads.
    UnmirroredIsRead,
    /// 45: it reads those before a gap in their versions too, such as a deleted volume leaves.
    UndoPassesGaps,
    /// 45: a server that takes over alone reads back the writes that it had not seen commit.
    InheritedIsReadBack,
    /// 45: a torn write stays if the mirror that lacks it has been set back.
    UndoSparesAcknowledged,
    /// 45: a mirror that has only left out a spoiled commit has not been set back.
    LeftOutCommitCounts,
    /// 32: a primary refuses every node but the attached one.
    AttachedRefusesOthers,
    /// 32: a new primary answers nothing until it knows the newest attachment.
    PrimaryKnowsAttachments,
    /// 33: an attachment starts only when no shard has anything left of other nodes.
    AttachmentClearsShards,
    /// 33: it then waits out the lease of the attachment before it.
    AttachmentWaitsALease,
    /// 33: a node's attachment starts only when it has in each of its lanes.
    AttachmentAwaitsEveryLane,
    /// 34: an attachment's lease runs out.
    AttachmentLeaseExpires,
    /// 34: only a primary under its own lease renews it.
    RenewerIsLeased,
    /// 35: an attached node waits until the block can be granted.
    AttachedNeverBorrows,
    /// 35: flash never fills RAM for an attached volume.
    AttachedNeverReloaded,
    /// 49: a server tells a node of a deleted volume before it extends a lease.
    DeletionPrecedesLease,
    /// 58: a primary serves an import's volume to no node that may know it to be finished.
    ImportEndsAtServer,
    /// 28: a write is challenged if another connection has written its block since.
    ChallengeAfterWrite,
    /// 28: that includes a discard that changed nothing.
    DiscardIsRival,
    /// 28: it is challenged if the writes since then are no longer remembered.
    ChallengeWhenForgotten,
    /// 28: it is challenged if another node has connected since.
    ChallengeAfterConnect,
    /// 28: it is challenged if another connection has settled the shard since.
    ChallengeAfterSettle,
    /// 28: it is challenged if the term has opened since.
    ChallengeAfterFence,
    /// 29: an answer counts only for the write that it names.
    AnswerNamesChallenge,
    /// 29: a node vouches for a write only while its caller waits.
    AnswerOnlyForWaitingCaller,
    /// 29: a node sends a write only while its caller waits.
    SendOnlyForWaitingCaller,
    /// 30: a block's later writes wait behind one that is held.
    HeldWriteKeepsPlace,
    /// 72: a write that has waited in a block's line is challenged.
    ChallengeAfterLine,
    /// 30: a held write is dropped with its connection.
    HeldWriteEndsWithLink,
    /// 31: a settle waits for the writes that arrived before it.
    SettleAwaitsWrites,
    /// 31: a read waits for the block's writes that arrived before its connection did.
    NewConnectionAwaitsWrites,
    /// 31: a new primary lends nothing while its mirror may hold a write that it lacks.
    MirrorAheadStopsLoans,
    /// 50: after an accepted loss, the heir takes the blocks that its partner has newer.
    HeirMergesPartner,
    /// 50: a whole disk that reaches the floor leads with no merge.
    WholeDiskLeads,
    /// 50: a merge makes a block lost if a later term may have dropped its newest version.
    MergeDoubtsUncommitted,
    /// 41: only an attached engine, or a discard that names its version, discards a lost block.
    DiscardLeavesLost,
    /// 51: a version that an uncommitted write has replaced still repairs other copies.
    ReplacedIsSupplied,
    /// 51: a newcomer keeps what its writes of earlier terms replaced until its resync has ended.
    NewcomerKeepsReplaced,
    /// 51: a disk does not fill a missing version from its own kept copy, which that would free.
    MissingFilledFromElsewhere,
    /// 62: a server lets in only callers who go by its own table of lanes.
    CallerKnowsLanes,
    /// 63: a disk that hangs for one lane takes every lane out of service.
    LanesShareDiskHealth,
    /// 64: while the coordinators' links have a queue, a server has one note of each kind under way.
    QueueHoldsNotes,
    /// 26: a server whose notes go unanswered also uses its next way.
    SilentWayIsPassed,
    /// 26: after its own way, those are its partners.
    PartnerGathers,
    /// 65: a lane refuses a process of a partner while any lane hears another.
    LanesKeepOnePartner,
    /// 66: every lane rereads its blocks once the disk has shown damage to any of them.
    LanesRereadTogether,
    /// 70: a write is ordered only after the one that it names.
    WriteAwaitsPredecessor,
    /// 70: a read takes a write's bytes only if it was called before that was first sent.
    RiderPrecedesFirstSend,
    /// 71: a read passes its node's updates only while their callers wait.
    GlancePassesOnlyAwaited,
    /// 70: a write that is given up stays until its riders know whether it was ordered.
    RidersKeepTheirWrite,
    /// 70: it is sent again only with a condition that cannot hold.
    GivenUpWriteOnlyAsks,
    /// 70: a grant that crosses a later write of its block is given back.
    CrossedGrantIsReleased,
    /// 71: an update's write is ordered only directly after what it read.
    UpdateFollowsWhatItRead,
    /// 71: its receipt leaves out that condition, which a retry may state in another way.
    UpdateReceiptHasNoCondition,
    /// 71: an update that may have been ordered is not tried anew until the primary has said no.
    UpdateAsksBeforeNewTry,
    /// 71: an update that writes nothing ends only once the primary confirms what it read.
    DeclinedUpdateIsConfirmed,
    /// 76: a hint frees no grant.
    HintFreesNoGrant,
    /// 77: a fetched block is read only under its session's lease.
    FetchedNeedsLease,
    /// 77: a recall takes it.
    RecallDropsFetched,
    /// 77: it goes before its node's next request for the block.
    RequestDropsFetched,
    /// 77: it goes with its session.
    SessionEndsFetched,
    /// 78: a staged block gives way to any other copy.
    StagedGivesWay,
    /// 78: a write ends it.
    CommitEndsStaged,
    /// 78: it goes with its term.
    TermEndsStaged,
    /// 78: a node has no block staged that it may hold.
    HintSkipsOwnBuffers,
    /// A block that an attached node has cleared for warming stays out of RAM once it is asked for.
    RequestEndsClearance,
    /// 85: a new primary answers nothing until it knows every snapshot of its entry's time.
    PrimaryKnowsSnapshots,
    /// 86: a primary orders no write of a volume between its hold and its cut.
    CutHoldsWrites,
    /// 86: it orders a marker only while that very hold lasts.
    CutNeedsHold,
    /// 86: a snapshot is named only once every marker has committed.
    NameAwaitsCuts,
    /// 87: a block's first write after a cut follows a keep.
    KeepBeforeWrite,
    /// 87: an unwritten block is kept too.
    KeepOfUnwritten,
    /// 87: a keep has the bytes of the block's last ordered write, committed or not.
    KeepTakesLastOrdered,
    /// 87: a block is kept as lost only once every holder has refused it, or been given up.
    KeepAwaitsHolders,
    /// The blocks that a primary writes for snapshots and clones count against its lane's limit.
    OwnWritesAreAdmitted,
    /// A lane's mirrors together take only so many blocks that its disk has yet to store.
    MirrorsShareOneLimit,
    /// 43: a resync sends an uncommitted write whose bytes are lost as missing, not as a discard.
    LostWriteIsCopiedAsMissing,
    /// 88: a torn keep is undone only with every later write of its block.
    UndoFollowsKeep,
    /// 89: a deleted snapshot hands over the blocks that an older one reads through it.
    FoldHandsOver,
    /// 89: it hands over none that the older one finds before it.
    FoldSkipsShadowed,
    /// 90: a loss makes every snapshot doubtful.
    LossDoubtsSnapshots,
    /// 91: a list of changes has the discarded blocks too.
    ChangesShowDiscards,
    /// 93: only its tool attaches a closed volume.
    ClosureBarsUsers,
    /// 95: a replica's source must have been promoted later than a volume that it overwrites.
    OnlyLatestPromotedOverwrites,
    /// 96: a clone's block lies in the shard of its root's block.
    CloneLiesWithRoot,
    /// 97: a clone inherits its parent's bytes, and not those that the parent's volume has since.
    CloneReadsAtCut,
    /// 97: a node that has seen an inherited block has seen no write.
    InheritedShowsNoLoss,
    /// 98: a clone's snapshot keeps an inherited block's bytes.
    KeepOfInherited,
    /// 99: no snapshot is deleted while a clone reads through it.
    CloneKeepsParent,
    /// 100: a flatten passes a block only once its copy, or the clone's own write, has committed.
    FlattenAwaitsCommit,
    /// 74: other lanes cease to lend a hot block before its copy leaves RAM.
    HotBlockGoesWithCopy,
    /// 74: they lend it only under its primary's lease.
    HotBlockNeedsLease,
    /// 75: no ticket for it outlasts the connection that it was given on.
    TicketEndsWithConnection,
}

#[cfg(all(feature = "sabotage", debug_assertions))]
thread_local! {
    static DISABLED: std::cell::Cell<[Option<Guard>; 3]> = const { std::cell::Cell::new([None; 3]) };
}

impl Guard {
    /// Whether the check is to be made.
    #[inline]
    pub fn holds(self) -> bool {
        #[cfg(all(feature = "sabotage", debug_assertions))]
        if DISABLED.get().contains(&Some(self)) {
            return false;
        }
        true
    }

    /// Whether none is off. An assertion that rests on guards asks this first, so that a test
    /// without one goes on to see its promise break.
    #[inline]
    pub fn all_hold() -> bool {
        #[cfg(all(feature = "sabotage", debug_assertions))]
        if DISABLED.get() != [None; 3] {
            return false;
        }
        true
    }

    /// Has `work` run with the same guards off as this thread has, on whichever thread.
    pub fn inherit<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
        #[cfg(all(feature = "sabotage", debug_assertions))]
        let disabled = DISABLED.get();
        move || {
            #[cfg(all(feature = "sabotage", debug_assertions))]
            DISABLED.set(disabled);
            work()
        }
    }

    /// Runs `test` with this guard off on the current thread. Two calls may nest, for a guard that
    /// another backs up.
    #[cfg(all(feature = "sabotage", debug_assertions))]
    pub fn without<T>(self, test: impl FnOnce() -> T) -> T {
        let before = DISABLED.replace([Some(self), DISABLED.get()[0], DISABLED.get()[1]]);
        let result = test();
        DISABLED.set(before);
        result
    }
}
