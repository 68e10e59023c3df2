//! Servers pass every revocation on to their partners and nodes, which may hear no coordinator.

use std::io;

use onecopy_auth::{Credential, Holder, Pass};
use onecopy_wire::version::ClusterVersion;

use super::Links;
use crate::NetError;

/// Starts a frame of revoked serials and their attestation. Every message starts with the number of
/// its variant, and none has this many.
const REVOCATIONS: u8 = 0x7e;

impl<T: Copy> Links<T> {
    /// Ends the links whose other end's credential has been revoked or has expired.
    pub fn dismiss_revoked(&mut self) {
        let links = self.table.0.iter().filter(|(_, link)| link.is_open());
        let invalid = links.filter_map(|(_, link)| {
            Some((link.id, self.credential.check(link.peer.as_ref()?).err()?))
        });
        for (id, error) in Vec::from_iter(invalid) {
            self.reject(id, error.into());
        }
    }

    /// A link keeps the rights that it was made with, so all end when a new credential has others.
    pub(super) fn follow_own_rights(&mut self) {
        let holder = self.credential.holder();
        if std::mem::replace(&mut self.holder, holder) != self.holder {
            for id in Vec::from_iter(self.table.0.iter().map(|(_, link)| link.id)) {
                self.fail(id, io::Error::other("the new credential has other rights").into());
            }
        }
    }

    pub(super) fn tell_revocations(&mut self) {
        let links = self.table.0.iter().map(|(_, link)| link);
        let hearers = links.filter(|link| link.is_open() && !link.awaits_greeting);
        let told = hearers.filter_map(|link| Some((link.id, link.revocations_told?)));
        let fewest = told.clone().map(|(_, told)| told).min();
        let Some((changes, news)) = fewest.and_then(|it| self.credential.attested_beyond(it))
        else {
            return;
        };
        for (id, _) in Vec::from_iter(told.filter(|&(_, told)| told < changes)) {
            self.table.0[id.slot()].revocations_told = Some(changes);
            news.iter().for_each(|part| self.send(id, &(REVOCATIONS, part)));
        }
    }
}

/// Says whether `body` held revocations instead of a message. Only a server is heard.
pub(super) fn take(
    body: &[u8],
    version: ClusterVersion,
    from: Option<&Pass>,
    own: &Credential,
) -> Result<bool, NetError> {
    match (body, from) {
        ([REVOCATIONS, rest @ ..], Some(pass @ Pass { holder: Holder::Server(_), .. })) => {
            own.check(pass)?;
            let (serials, signed) = version.decode(rest)?;
            own.note_hearsay(pass, &serials, &signed);
            Ok(true)
        }
        _ => Ok(false),
    }
}
