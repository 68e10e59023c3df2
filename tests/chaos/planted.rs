//! The judge must catch each kind of violation, and pass what is merely concurrent.

use std::time::Duration;

use onecopy_chaos::Party::{self, Coordinator, Gateway, Server};
use onecopy_chaos::mixed::{Call, MixedLoad, Record};
use onecopy_chaos::mixed::{block, bytes_of, decode, final_reads, make_volume};
use onecopy_chaos::within_a_minute;
use onecopy_check::values::Final;
use onecopy_check::values::Outcome::{
    self, MayHaveWritten, Read, ReadFailed, Refused, WriteFailed, Wrote,
};
use onecopy_check::{Excused, Fault};
#[cfg(debug_assertions)]
use onecopy_protocol::guard::Guard;
use onecopy_wire::BLOCK_SIZE;
use onecopy_wire::Time;

use crate::rig::{Rig, judge};

fn time(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

fn verdict(calls: &[(u64, u64, Outcome)], copies: usize, outage: Option<Excused>) -> String {
    verdict_with(Record { copies: vec![1, copies], ..Record::default() }, calls, outage)
}

/// The first word of each complaint about calls `(start, end, outcome)`, timed in seconds.
fn verdict_with(rest: Record, calls: &[(u64, u64, Outcome)], outage: Option<Excused>) -> String {
    let call = |&(start, end, outcome)| {
        let (node, register) = (Gateway(0), block(0));
        Call { node, register, start: time(start), end: time(end), outcome }
    };
    let record = Record { calls: calls.iter().map(call).collect(), ..rest };
    let outage = outage.map(|excused| Fault {
        kind: "".into(),
        target: "".into(),
        start: time(1),
        end: time(9),
        excused,
    });
    let broken = judge(&record, outage.as_slice(), &[0]);
    broken.iter().filter_map(|it| it.split([':', ' ']).next()).collect::<Vec<_>>().join(" ")
}

#[test]
fn wrong_values_are_caught() {
    let check = |calls: &[_]| verdict(calls, 1, Some(Excused::Everybody));
    let (one, two) = ((1, 2, Wrote(1)), (3, 4, Wrote(2)));
    assert_eq!(check(&[one, (3, 4, Read(0))]), "stale", "a lost write");
    assert_eq!(check(&[one, two, (5, 6, Read(1))]), "stale", "an old copy");
    let unsure = (3, 4, MayHaveWritten(2));
    assert_eq!(check(&[one, unsure, (5, 6, Read(2)), (7, 8, Read(1))]), "stale", "a flip back");
    assert_eq!(check(&[one, two, (5, 6, Read(2)), (7, 8, Read(1))]), "stale", "applied twice");
    assert_eq!(check(&[(1, 2, Refused(1)), (3, 4, Read(1))]), "refused");
    assert_eq!(check(&[(1, 2, WriteFailed(1)), (3, 4, Read(1))]), "refused");
    assert_eq!(check(&[(1, 2, Read(2)), two]), "refused", "read before it was sent");

    assert_eq!(check(&[one, unsure, (5, 6, Read(1)), (7, 8, Read(2))]), "");
    assert_eq!(check(&[(1, 4, Wrote(1)), (2, 3, Wrote(2)), (5, 6, Read(2))]), "");
}

#[test]
fn a_conditional_write_over_another_value_is_caught() {
    let check = |swaps: &[(u64, u64)], calls: &[_]| {
        let swaps = swaps.iter().copied().collect();
        verdict_with(Record { swaps, copies: vec![1], ..Record::default() }, calls, None)
    };
    let in_turn = [(1, 2, Wrote(1)), (3, 4, Wrote(2)), (5, 6, Wrote(3))];
    assert_eq!(check(&[(2, 1), (3, 2)], &in_turn), "");
    assert_eq!(check(&[(3, 1)], &in_turn), "stale");
    assert_eq!(check(&[(2, 1), (3, 1)], &in_turn), "swapped");
    assert_eq!(check(&[(2, 1), (3, 2)], &[&in_turn[..], &[(7, 8, Read(1))]].concat()), "stale");
    assert_eq!(check(&[(3, 1)], &[in_turn[0], (3, 7, Wrote(2)), in_turn[2]]), "");
}

#[test]
fn late_writes_are_caught() {
    let check_for = |only_for, finals: &[(u64, u64)], calls: &[_]| {
        let register = block(0);
        let finals = finals.iter().map(|it| Final {
            register,
            start: time(it.0),
            end: time(it.1),
            only_for,
        });
        let given_up_by = [(1, Party::Library)].into();
        let rest =
            Record { finals: finals.collect(), given_up_by, copies: vec![1], ..Record::default() };
        verdict_with(rest, calls, Some(Excused::Everybody))
    };
    let check = |finals: &[_], calls: &[_]| check_for(None, finals, calls);
    let dead = (1, 3, MayHaveWritten(1));
    assert_eq!(check(&[], &[dead, (4, 5, Wrote(2)), (6, 7, Read(1))]), "undone");
    assert_eq!(
        check(&[], &[dead, (2, 5, Wrote(2)), (6, 7, Read(1))]),
        "",
        "begun before the death"
    );
    assert_eq!(check(&[], &[dead, (4, 8, Wrote(2)), (6, 7, Read(1))]), "");

    let lands_between = [dead, (6, 7, Read(0)), (8, 9, Read(1))];
    assert_eq!(check(&[(4, 5)], &lands_between), "stale", "a final read was not");
    assert_eq!(
        check_for(Some(Party::Library), &[(4, 5)], &lands_between),
        "stale",
        "nor was the writer's own"
    );
    assert_eq!(
        check_for(Some(Party::Heir), &[(4, 5)], &lands_between),
        "",
        "another writer's needs a settle"
    );
    assert_eq!(check(&[(2, 5)], &lands_between), "", "settled before the death");
    assert_eq!(check(&[(4, 5)], &lands_between[..2]), "", "it never lands");
    assert_eq!(check(&[(4, 5)], &[dead, (8, 9, Read(1))]), "");
}

#[test]
fn writes_out_of_order_are_caught() {
    let check = |last| {
        let rest =
            Record { forerunners: [(2, vec![1])].into(), copies: vec![1], ..Record::default() };
        verdict_with(rest, &[(1, 4, Wrote(1)), (2, 3, Wrote(2)), (5, 6, Read(last))], None)
    };
    assert_eq!([check(1), check(2)], ["undone", ""]);
}

#[test]
fn torn_and_misplaced_bytes_are_caught() {
    let check =
        |bytes: &[u8]| verdict(&[(1, 2, Wrote(1)), (3, 4, decode(block(0), bytes))], 1, None);
    let mut bytes = bytes_of(block(0), 1);
    assert_eq!(check(&bytes), "");
    bytes[BLOCK_SIZE - 512..].copy_from_slice(&bytes_of(block(0), 2)[BLOCK_SIZE - 512..]);
    assert_eq!(check(&bytes), "torn");
    assert_eq!(check(&bytes_of(block(1), 1)), "torn");
}

#[test]
fn second_copies_errors_and_waits_are_caught() {
    let node = |it: Party| Some(Excused::Nodes(vec![it.to_string()]));
    assert_eq!(verdict(&[], 2, None), "copies");
    assert_eq!(verdict(&[(1, 2, ReadFailed)], 1, None), "error");
    assert_eq!(verdict(&[(1, 7, Read(0))], 1, None), "slow");
    assert_eq!(verdict(&[(2, 3, Wrote(1)), (3, 4, ReadFailed)], 1, node(Gateway(1))), "error");
    assert_eq!(verdict(&[(20, 21, ReadFailed)], 1, Some(Excused::Everybody)), "error");
    assert_eq!(verdict(&[(2, 10, Read(0))], 1, Some(Excused::Everybody)), "");
    assert_eq!(verdict(&[(2, 15, Read(0))], 1, Some(Excused::Everybody)), "slow");
    assert_eq!(verdict(&[(2, 3, WriteFailed(1))], 1, Some(Excused::Writes)), "");
    assert_eq!(verdict(&[(2, 3, ReadFailed)], 1, Some(Excused::Writes)), "error");
    assert_eq!(verdict(&[(2, 8, WriteFailed(1))], 1, Some(Excused::Writes)), "error slow");
    let audits = vec![serde_json::json!({ "duplicates": 1 })];
    assert_eq!(
        verdict_with(Record { audits, copies: vec![1], ..Record::default() }, &[], None),
        "audit"
    );
    assert_eq!(verdict(&[(4, 7, Wrote(1))], 1, Some(Excused::Nobody)), "late");
    assert_eq!(verdict(&[(2, 3, Read(0))], 1, Some(Excused::Nobody)), "late");
    assert_eq!(verdict(&[(2, 5, Wrote(1))], 1, Some(Excused::Nobody)), "");
}

/// With every disk set back, coordinators' included, nothing in the cluster knows of the loss.
#[test]
fn writes_that_a_real_cluster_lost_are_caught() {
    let all = [Server(0), Server(1), Coordinator(0), Coordinator(1), Coordinator(2)];
    let mut rig = Rig::start(2);
    let shards = make_volume(&rig.cli).unwrap();
    rig.kill(&all).unwrap();
    all.iter().for_each(|&process| rig.save_disk(process).unwrap());
    rig.restart_cluster().unwrap();
    let load = MixedLoad::start(&rig.cli, &rig.network, &[]).unwrap();
    assert!(
        within_a_minute(|| rig.cli.json("status")["servers"][0]["writes"].as_u64() > Some(100))
    );
    let mut record = load.stop();

    rig.kill(&all).unwrap();
    all.iter().for_each(|&process| rig.set_disk_back(process).unwrap());
    rig.restart_cluster().unwrap();
    record.calls.extend(final_reads(&rig.cli.file).unwrap());
    assert!(judge(&record, &[], &shards).iter().any(|it| it.starts_with("stale")));
}

/// A write commits while a loan is on its way to a node, and another reader there asks after that.
/// A check that is off on the calling thread is off in the node.
#[cfg(debug_assertions)]
fn overtake_a_loan(rig: &Rig) -> Vec<Call> {
    use std::thread::{scope, sleep};

    use onecopy_chaos::Harm;
    use onecopy_chaos::mixed::{Caller, hot_blocks, open};

    /// Time for a request to reach its server. If it does not, the attempt only shows nothing.
    const PAUSE: Duration = Duration::from_millis(100);
    let [near, far] =
        [Party::Library, Party::Far].map(|it| open(&rig.network.view_of(it)).unwrap());
    let (number, mut writer) = (hot_blocks().next().unwrap(), Caller::new(Party::Library));
    writer.write_batch(&near, &[number]);
    far.scan(number).unwrap();

    let mut reader = Caller::new(Party::Far);
    rig.network.harm(Harm::Cut, |_, to| to == Party::Far);
    scope(|scope| {
        scope.spawn(Guard::inherit(|| far.scan(number).map(drop)));
        sleep(PAUSE);
        writer.write_batch(&near, &[number]);
        scope.spawn(Guard::inherit(|| reader.read_block(&far, number)));
        sleep(PAUSE);
        rig.network.heal();
    });
    writer.record.calls.into_iter().chain(reader.record.calls).collect()
}

#[test]
#[cfg(debug_assertions)]
fn nodes_that_share_an_old_loan_are_caught() {
    let rig = Rig::start(2);
    let shards = make_volume(&rig.cli).unwrap();
    let is_stale = || {
        let record = Record { calls: overtake_a_loan(&rig), ..Record::default() };
        judge(&record, &[], &shards).iter().any(|it| it.starts_with("stale"))
    };
    assert!(!is_stale());
    for guard in [Guard::CheckNamesVersion, Guard::LoanForEarlierCallers] {
        assert!(within_a_minute(|| guard.without(is_stale)), "{guard:?}");
    }
}
