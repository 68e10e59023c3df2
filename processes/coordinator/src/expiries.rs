//! The credentials that end, among those of the processes that have a link.
//!
//! One that has ended can show itself no more. So it stays listed until its holder is back on that
//! host, or it is revoked, or a day has passed.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use onecopy_auth::{AuthError, Credential, Pass};
use onecopy_cluster::messages::Expiry;
use onecopy_wire::version::Party;
use parking_lot::Mutex;

const REMEMBERED: Duration = Duration::from_hours(24);
/// The most in one answer.
const MAX_LISTED: usize = 256;

/// Each with how many links use it.
#[derive(Default)]
pub struct Expiries(Mutex<BTreeMap<Expiry, (Pass, usize)>>);

/// Keeps a credential listed.
pub struct Use<'a>(&'a Expiries, Expiry);

impl Expiries {
    pub fn note_use(&self, pass: &Pass, user: Party) -> Option<Use<'_>> {
        let mut all = self.0.lock();
        all.retain(|it, (_, links)| *links > 0 || it.user != user);
        let at = pass.expires()?.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_secs();
        let expiry = Expiry { at, serial: pass.serial, user };
        all.entry(expiry.clone()).or_insert((pass.clone(), 0)).1 += 1;
        Some(Use(self, expiry))
    }

    pub fn list(&self, own: &Credential) -> Vec<Expiry> {
        let mut all = self.0.lock();
        let is_old =
            |pass: &Pass| pass.expires().and_then(|it| it.elapsed().ok()) > Some(REMEMBERED);
        all.retain(|_, (pass, links)| *links > 0 || !is_old(pass));
        let counts = |pass| matches!(own.check(pass), Ok(()) | Err(AuthError::Expired));
        let listed = all.iter().filter(|(_, (pass, _))| counts(pass));
        listed.map(|(it, _)| it.clone()).take(MAX_LISTED).collect()
    }
}

impl Drop for Use<'_> {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        let (pass, links) = all.get_mut(&self.1).expect("it is listed while a link uses it");
        *links -= 1;
        if *links == 0 && !pass.has_expired() {
            all.remove(&self.1);
        }
    }
}

#[cfg(test)]
mod tests {
    use onecopy_auth::{Authority, Encryption, Holder};
    use onecopy_wire::ClusterId;

    use super::*;

    #[test]
    fn one_that_has_ended_stays_listed_until_its_holder_is_back_on_that_host() {
        let (dir, cluster) = (tempfile::tempdir().unwrap(), ClusterId(1));
        let authority = Authority::create(&dir.path().join("keys"), cluster).unwrap();
        let issue = |life| authority.issue(Holder::first_admin(), life).unwrap();
        let (path, lasting) = issue(None);
        let own = Credential::load(&path, cluster, Encryption::Remote).unwrap();
        let [ended, valid] = [0, 3600].map(|it| issue(Some(Duration::from_secs(it))).1);
        while !ended.has_expired() {
            std::thread::sleep(Duration::from_millis(50));
        }
        let expiries = Expiries::default();
        let link = |pass: &Pass, host| expiries.note_use(pass, pass.holder.party([host; 4].into()));
        let listed = || Vec::from_iter(expiries.list(&own).into_iter().map(|it| it.serial));
        let links = [link(&ended, 1u8), link(&valid, 2)];
        assert_eq!(listed(), [ended.serial, valid.serial]);
        drop(links);
        link(&lasting, 2);
        assert_eq!(listed(), [ended.serial]);
        link(&lasting, 1);
        assert_eq!(listed(), []);
    }
}
