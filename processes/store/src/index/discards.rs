//! The versions of stripes that hold only discards. They stay until their volume is deleted, so each
//! takes as few bytes as it can.
//!
//! A record is a mask of the discarded blocks, and for each the step from the version before, all as
//! variable-length integers. Records of one length, in words, share a pool.

use crate::format::STRIPE;

const WORD: usize = 8;
/// Three bytes hold a mask, and ten a step.
const LONGEST: usize = (3 + 10 * STRIPE).next_multiple_of(WORD);
const POOLS: usize = LONGEST / WORD;
/// Of records, so that growing copies few.
const CHUNK: usize = 1 << 10;

/// Zero for an unwritten block.
pub type Versions = [u64; STRIPE];

/// A record's number in its pool, times [`POOLS`], plus that pool's.
pub type RecordId = u32;

#[derive(Default)]
struct Pool {
    chunks: Vec<Vec<u8>>,
    /// Of the records ever used.
    count: usize,
    unused: Vec<RecordId>,
}

#[derive(Default)]
pub struct Discards {
    pools: [Pool; POOLS],
}

impl Discards {
    /// `None` if no id below `limit` is left.
    pub fn add(&mut self, versions: Versions, limit: RecordId) -> Option<RecordId> {
        let (record, length) = encode(versions);
        let record = &record[..length.next_multiple_of(WORD)];
        let kind = record.len() / WORD - 1;
        let pool = &mut self.pools[kind];
        let id = pool.unused.pop().or_else(|| {
            let id = RecordId::try_from(pool.count * POOLS + kind).ok().filter(|&id| id < limit)?;
            pool.chunks.resize_with(pool.count / CHUNK + 1, Vec::new);
            pool.chunks[pool.count / CHUNK].extend_from_slice(record);
            pool.count += 1;
            Some(id)
        })?;
        let (_, chunk, offset) = locate(id);
        pool.chunks[chunk][offset..][..record.len()].copy_from_slice(record);
        Some(id)
    }

    pub fn get(&self, id: RecordId) -> Versions {
        let (kind, chunk, offset) = locate(id);
        decode(&self.pools[kind].chunks[chunk][offset..]).expect("it was encoded here")
    }

    pub fn remove(&mut self, id: RecordId) -> Versions {
        self.pools[locate(id).0].unused.push(id);
        self.get(id)
    }

    #[cfg(test)]
    pub fn memory(&self) -> usize {
        self.pools.iter().flat_map(|pool| &pool.chunks).map(Vec::capacity).sum()
    }
}

/// A record's pool, chunk and offset.
fn locate(id: RecordId) -> (usize, usize, usize) {
    let (number, kind) = (id as usize / POOLS, id as usize % POOLS);
    (kind, number / CHUNK, number % CHUNK * (kind + 1) * WORD)
}

/// With its length.
fn encode(versions: Versions) -> ([u8; LONGEST], usize) {
    let mask = versions.iter().rev().fold(0, |mask, &it| mask << 1 | u16::from(it != 0));
    let (mut record, mut before) = ([0; LONGEST], 0);
    let mut length = postcard::to_slice(&mask, &mut record).expect("it fits").len();
    for version in versions.into_iter().filter(|&it| it != 0) {
        let step = version.wrapping_sub(std::mem::replace(&mut before, version)).cast_signed();
        length += postcard::to_slice(&step, &mut record[length..]).expect("it fits").len();
    }
    (record, length)
}

fn decode(record: &[u8]) -> postcard::Result<Versions> {
    let (mask, mut rest) = postcard::take_from_bytes::<u16>(record)?;
    let (mut versions, mut before) = (Versions::default(), 0_u64);
    for at in (0..STRIPE).filter(|at| mask >> at & 1 == 1) {
        let step: i64;
        (step, rest) = postcard::take_from_bytes(rest)?;
        before = before.wrapping_add_signed(step);
        versions[at] = before;
    }
    Ok(versions)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_versions_come_back_while_others_come_and_go() {
        let (mut discards, mut rng) = (Discards::default(), SmallRng::seed_from_u64(1));
        let longest = std::array::from_fn(|at| if at % 2 == 0 { (1 << 63) + 1 } else { 1 });
        let mut held = vec![(discards.add(longest, RecordId::MAX).unwrap(), longest)];
        for _ in 0..50_000 {
            let (shift, density) = (rng.random_range(0..64), rng.random());
            let versions = std::array::from_fn(|_| {
                (rng.random::<u64>() >> shift) * u64::from(rng.random_bool(density))
            });
            held.push((discards.add(versions, RecordId::MAX).unwrap(), versions));
            if rng.random_ratio(1, 3) {
                let (id, versions) = held.swap_remove(rng.random_range(0..held.len()));
                assert_eq!(discards.remove(id), versions);
            }
        }
        let in_use = discards.pools.iter().map(|it| it.count - it.unused.len());
        assert_eq!(in_use.sum::<usize>(), held.len());
        assert!(held.into_iter().all(|(id, versions)| discards.get(id) == versions));
        assert_eq!(Discards::default().add(longest, 1), None);
    }
}
