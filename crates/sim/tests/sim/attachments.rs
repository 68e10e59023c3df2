use onecopy_protocol::guard::Guard::*;
use onecopy_sim::*;
#[test]
fn probe() {
    std::thread::scope(|s| {
        for g in [
            AttachedRefusesOthers,
            PrimaryKnowsAttachments,
            AttachmentClearsShards,
            AttachmentWaitsALease,
            AttachmentLeaseExpires,
            RenewerIsLeased,
            AttachedNeverBorrows,
            AttachedNeverReloaded,
        ] {
            s.spawn(move || {
                let mut m = std::collections::BTreeMap::new();
                g.without(|| {
                    for s in 0..2000 {
                        if let Err(e) = run_seed(Plan::FIRST_WITH_ENGINES + s, false) {
                            *m.entry(format!("{:?}", e.promise)).or_insert(0) += 1;
                        }
                    }
                });
                println!("{g:?} {m:?}");
            });
        }
    });
}
