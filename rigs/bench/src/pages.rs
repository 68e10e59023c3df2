//! Database pages for a run's blocks, so that they compress as a real volume's do.

use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use onecopy_wire::block::mix;
use onecopy_wire::{BLOCK_SIZE, Block, ZERO_BLOCK};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

/// Each node gets a copy of them. Pages are compressed one by one, so more would change no ratio.
const MAX_PAGES: u64 = 2048;
const MADE_PAGES: usize = 256;

/// Whole pages, one after another. The default has none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pages(Vec<u8>);

impl Pages {
    /// Pages from all over a raw image, or all of a small one.
    pub fn sample(image: &Path) -> Result<Self> {
        let sample = || {
            let mut file = File::open(image)?;
            ensure!(!file.metadata()?.is_dir(), "it is a directory; name one file of pages");
            let length = file.seek(SeekFrom::End(0)).context("it must be a file or a device")?;
            let (count, rest) = (length / BLOCK_SIZE as u64, length % BLOCK_SIZE as u64);
            ensure!(
                count > 0 && rest == 0,
                "its {length} bytes are not whole pages of 8KiB; give a raw, uncompressed image"
            );
            let parts = count.min(MAX_PAGES);
            let mut bytes = vec![0; parts as usize * BLOCK_SIZE];
            for (part, page) in (0..).zip(bytes.chunks_mut(BLOCK_SIZE)) {
                let (start, end) = (part * count / parts, (part + 1) * count / parts);
                // A fixed stride could fall in step with the image's own layout.
                let chosen = start + mix(part) % (end - start);
                file.read_exact_at(page, chosen * BLOCK_SIZE as u64)?;
            }
            Ok(Self(bytes))
        };
        sample().with_context(|| format!("cannot take pages from {image:?}"))
    }

    /// Heap pages of a table of payments.
    pub fn made(seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self((0..MADE_PAGES).flat_map(|_| heap_page(&mut rng)).collect())
    }

    /// All of them.
    pub fn blocks(&self) -> &[Block] {
        self.0.as_chunks().0
    }

    /// The page that a well-mixed number stands for, if there is any.
    pub(crate) fn pick(&self, number: u64) -> Option<&Block> {
        self.blocks().get(number.checked_rem(self.blocks().len() as u64)? as usize)
    }
}

/// A header and the rows' offsets at the front, the rows from the back, and some room between.
fn heap_page(rng: &mut impl Rng) -> Block {
    const HEADER: usize = 24;
    let (mut page, mut front, mut back) = (ZERO_BLOCK, HEADER, BLOCK_SIZE);
    let (room, first_id) = (rng.random_range(256..1280), rng.random_range(0..1 << 30));
    for id in first_id.. {
        let row = payment_row(id, rng);
        if front + room + row.len() > back {
            break;
        }
        back -= row.len();
        page[back..][..row.len()].copy_from_slice(&row);
        page[front..][..4].copy_from_slice(&((row.len() << 16 | back) as u32).to_le_bytes());
        front += 4;
    }
    page
}

fn payment_row(id: u64, rng: &mut impl Rng) -> Vec<u8> {
    let (transaction, time) = (id / 3, id * 900_000 + rng.random_range(0..900_000));
    let (payer, payee) = (rng.random_range(0..1 << 20), rng.random_range(0..1 << 10));
    let numbers = [transaction, 0, id, time, payer, payee, rng.random_range(1..20_000)];
    let mut row = numbers.map(u64::to_le_bytes).concat();
    row.extend(rng.random::<u128>().to_le_bytes());
    let choices: [&[&str]; 3] = [
        &["EUR", "EUR", "USD", "GBP"],
        &["settled", "settled", "settled", "authorized", "refunded"],
        &["card present", "online order", "monthly subscription", "bank transfer"],
    ];
    let [currency, state, kind] = choices.map(|it| it.choose(rng).expect("there are some"));
    write!(row, "{currency}{state}{kind} {}", rng.random_range(0..1_000_000)).expect("it grows");
    row.resize(row.len().next_multiple_of(8), 0);
    row
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample_of(bytes: &[u8]) -> Result<Pages> {
        let mut image = tempfile::NamedTempFile::new().unwrap();
        image.write_all(bytes).unwrap();
        Pages::sample(image.path())
    }

    #[test]
    fn a_large_image_is_sampled_evenly_and_a_small_one_is_taken_whole() {
        let image: Vec<u8> = (0..2 * MAX_PAGES).flat_map(|at| [at as u8 % 2; BLOCK_SIZE]).collect();
        let sample = sample_of(&image).unwrap();
        let odd = sample.blocks().iter().filter(|page| page[0] == 1).count();
        assert_eq!(sample.blocks().len() as u64, MAX_PAGES);
        assert!((900..1150).contains(&odd), "{odd}");
        assert_eq!(sample_of(&image[..3 * BLOCK_SIZE]).unwrap().0, image[..3 * BLOCK_SIZE]);
    }

    #[test]
    fn what_is_no_image_is_refused_with_the_cause() {
        for length in [0, 100, BLOCK_SIZE + 1] {
            let error = format!("{:#}", sample_of(&vec![1; length]).err().unwrap());
            assert!(error.contains(&format!("its {length} bytes are not whole pages")), "{error}");
        }
        let error = format!("{:#}", Pages::sample(Path::new("/")).err().unwrap());
        assert!(error.contains("directory"), "{error}");
    }
}
