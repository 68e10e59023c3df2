//! Spreads neighbouring slots, such as the top ranks of a skewed draw, over the whole volume.

/// A permutation of `0..pages`: multiplication by a stride near the golden section, which keeps
/// any run of slots evenly spaced.
#[derive(Clone, Copy)]
pub(super) struct Scatter {
    pages: u64,
    stride: u64,
}

impl Scatter {
    pub(super) fn new(pages: u32) -> Self {
        const GOLDEN_SECTION: f64 = 0.618_033_988_749_895;
        let pages = u64::from(pages);
        let mut stride = (pages as f64 * GOLDEN_SECTION) as u64;
        while greatest_common_divisor(stride, pages) != 1 {
            stride += 1;
        }
        Self { pages, stride }
    }

    pub(super) fn page(self, slot: u32) -> u32 {
        (u64::from(slot) * self.stride % self.pages) as u32
    }
}

fn greatest_common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use onecopy_wire::block::STRIPE_BLOCKS;

    use super::*;

    #[test]
    fn it_reaches_every_page_once() {
        for pages in [16, 1000, 4096, 30_030] {
            let scatter = Scatter::new(pages);
            let reached: HashSet<_> = (0..pages).map(|slot| scatter.page(slot)).collect();
            assert_eq!(reached, (0..pages).collect());
        }
    }

    #[test]
    fn the_hottest_slots_share_no_stripe() {
        let scatter = Scatter::new(1 << 20);
        let stripe = |slot| u64::from(scatter.page(slot)) / STRIPE_BLOCKS;
        assert_eq!((0..1000).map(stripe).collect::<HashSet<_>>().len(), 1000);
    }
}
