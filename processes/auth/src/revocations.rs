//! Which credentials a process refuses.
//!
//! The word of the coordinators and of administrators stands for good. A server's is only hearsay,
//! which must show one of their signatures, or a stolen server's key could lock the operator out.
//! It is neither stored nor passed on, as the signer's key may be a revoked one.
//!
//! An authority is retired by revoking its [`Root::serial`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use onecopy_wire::proof::Attestation;
use onecopy_wire::{Serial, ServerId};

use crate::root::Root;
use crate::{Holder, Pass};

/// A leader speaks every second, and tells of a revocation before anything else.
const NEWS_LIFETIME: Duration = Duration::from_secs(3);
/// The most serials kept on the word of one credential.
const MAX_HEARSAY: usize = 1 << 16;

/// Revoked serials, and an attestation that covers them.
pub(crate) type Attested = (BTreeSet<Serial>, Attestation);

#[derive(Default)]
pub(crate) struct Revocations {
    pub certain: BTreeSet<Serial>,
    /// What its host lists. That is not passed on, so a wrong list harms only its own host.
    pub listed: BTreeSet<Serial>,
    /// The authorities that its credential's file has stopped trusting.
    pub retired: Vec<Root>,
    /// By the credential that said so, its server and what it called revoked.
    hearsay: BTreeMap<Serial, (ServerId, BTreeSet<Serial>)>,
    pub leader_heard: Option<Instant>,
    /// By signer, a coordinator's latest list. An administrator signs one serial at a time.
    attestations: BTreeMap<(Option<Serial>, Serial), (Pass, Attestation)>,
    /// How often those have changed.
    kept: usize,
}

impl Revocations {
    fn has(&self, serial: Serial) -> bool {
        self.certain.contains(&serial) || self.listed.contains(&serial)
    }

    pub fn has_retired_root(&self, pass: &Pass) -> bool {
        pass.root.is_some_and(|it| self.retired.contains(&it) || self.has(it.serial()))
    }

    pub fn note_hearsay(&mut self, teller: &Pass, signer: Serial, serials: BTreeSet<Serial>) {
        let Holder::Server(server) = teller.holder else { return };
        if self.has(signer) {
            return;
        }
        let (_, told) = self.hearsay.entry(teller.serial).or_insert((server, BTreeSet::new()));
        told.extend(serials.into_iter().take(MAX_HEARSAY - told.len()));
    }

    pub fn keep_attestation(&mut self, signer: Pass, signed: Attestation) {
        let only = signed.serials.first().filter(|_| matches!(signer.holder, Holder::Admin(_)));
        let entry = self.attestations.entry((only.copied(), signer.serial));
        let (_, kept) = entry.or_insert((signer, Attestation::default()));
        if signed.serials.len() >= kept.serials.len() && signed != *kept {
            (*kept, self.kept) = (signed, self.kept + 1);
        }
    }

    /// Nobody would believe what was signed under those, so it must not hide a later signature.
    pub fn retire(&mut self, roots: Vec<Root>, still_counts: impl Fn(&Attestation) -> bool) {
        if std::mem::replace(&mut self.retired, roots) != self.retired {
            self.attestations.retain(|_, (_, signed)| still_counts(signed));
            self.kept += 1;
        }
    }

    pub fn changes(&self) -> usize {
        self.certain.len() + self.kept
    }

    /// Each certain serial that is attested, once. Hearers reject a revoked or expired signer, so
    /// the one whose credential is sure to last longest comes first.
    pub fn attested(&self) -> Vec<Attested> {
        let mut all = Vec::from_iter(self.attestations.values());
        all.sort_by_key(|(signer, _)| {
            let is_rejected = signer.has_expired() || signer.is_among(&self.certain);
            (is_rejected, signer.expires().map(Reverse))
        });
        let mut left = self.certain.clone();
        let covered = all.into_iter().filter_map(|(_, signed)| {
            let serials = BTreeSet::from_iter(signed.serials.iter().filter_map(|it| left.take(it)));
            (!serials.is_empty()).then(|| (serials, signed.clone()))
        });
        covered.collect()
    }

    pub fn covers(&self, pass: &Pass) -> bool {
        if self.has(pass.serial) {
            return true;
        }
        let mut accusers = self
            .hearsay
            .iter()
            .filter(|(teller, (_, told))| pass.is_among(told) && !self.has(**teller))
            .map(|(_, &(server, _))| server);
        let Some(first) = accusers.next() else { return false };
        match pass.holder {
            // Only they can set a lie right, and the leader that is heard may be the revoked one.
            Holder::Coordinator(_) => accusers.any(|other| other != first),
            _ => self.leader_heard.is_none_or(|at| at.elapsed() > NEWS_LIFETIME),
        }
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::ClusterId;

    use super::*;

    const SIGNER: Serial = Serial(u64::MAX);

    fn pass(holder: Holder) -> Pass {
        Pass::new(ClusterId(1), holder, None)
    }

    #[test]
    fn a_servers_word_counts_while_no_leader_is_heard_and_until_its_own_key_is_revoked() {
        let (teller, admin) = (pass(Holder::Server(ServerId(0))), pass(Holder::first_admin()));
        let mut known = Revocations::default();
        known.note_hearsay(&teller, SIGNER, [admin.serial].into());
        assert!(known.covers(&admin));
        known.leader_heard = Some(Instant::now() + Duration::from_secs(3600));
        assert!(!known.covers(&admin));
        known.leader_heard = None;
        known.certain.insert(teller.serial);
        assert!(!known.covers(&admin));
    }

    #[test]
    fn it_takes_the_word_of_two_servers_to_refuse_a_coordinator() {
        let (mut known, coordinator) = (Revocations::default(), pass(Holder::Coordinator(0)));
        for (server, is_refused) in [(0, false), (0, false), (1, true)] {
            let teller = pass(Holder::Server(ServerId(server)));
            known.note_hearsay(&teller, SIGNER, [coordinator.serial].into());
            assert_eq!(known.covers(&coordinator), is_refused);
        }
    }

    #[test]
    fn a_revoked_signer_attests_nothing() {
        let (teller, admin) = (pass(Holder::Server(ServerId(0))), pass(Holder::first_admin()));
        let mut known = Revocations { certain: [SIGNER].into(), ..Revocations::default() };
        known.note_hearsay(&teller, SIGNER, [admin.serial].into());
        assert!(!known.covers(&admin));
    }

    #[test]
    fn a_server_passes_on_only_what_it_is_sure_of_and_prefers_a_valid_signer() {
        let (old, admin) = (pass(Holder::Coordinator(0)), pass(Holder::first_admin()));
        let [a, b, lie] = [1, 2, 3].map(Serial);
        let signed = |serials: &[Serial]| Attestation {
            serials: serials.iter().copied().collect(),
            signature: Vec::new(),
        };
        let mut known = Revocations { certain: [a, b, old.serial].into(), ..Default::default() };
        known.keep_attestation(old.clone(), signed(&[a, b, lie]));
        known.keep_attestation(admin.clone(), signed(&[old.serial]));
        known.keep_attestation(admin, signed(&[b]));
        let told = Vec::from_iter(known.attested().into_iter().map(|(serials, _)| serials));
        assert_eq!(told, [b, old.serial, a].map(|it| BTreeSet::from([it])));
    }

    #[test]
    fn a_server_passes_on_the_signature_that_expires_last() {
        for lives in [[Some(0), Some(3600)], [Some(3600), None]] {
            let mut known = Revocations { certain: [Serial(7)].into(), ..Default::default() };
            for (id, life) in (0..).zip(lives) {
                let life = life.map(Duration::from_secs);
                let mut signer = Pass::new(ClusterId(1), Holder::Coordinator(0), life);
                signer.serial = Serial(id.into());
                let signed = Attestation { serials: [Serial(7)].into(), signature: vec![id] };
                known.keep_attestation(signer, signed);
            }
            let told = Vec::from_iter(known.attested().into_iter().map(|(_, it)| it.signature));
            assert_eq!(told, [[1]]);
        }
    }

    #[test]
    fn hearsay_takes_bounded_room() {
        let (mut known, teller) = (Revocations::default(), pass(Holder::Server(ServerId(0))));
        for part in [0..50_000, 50_000..100_000] {
            known.note_hearsay(&teller, SIGNER, part.map(Serial).collect());
        }
        assert_eq!(known.hearsay[&teller.serial].1.len(), MAX_HEARSAY);
    }
}
