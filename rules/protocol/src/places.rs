//! Shares a bounded number of places between credentials. One may take all that nobody else wants.

use std::collections::BTreeMap;

/// When every place is `taken`, the one that gives way to `newcomer`: the highest of
/// whoever has the most, as long as that leaves them no fewer than the newcomer.
pub fn gives_way<H: Ord, T: Ord + Copy>(
    newcomer: &H,
    taken: impl IntoIterator<Item = (H, T)>,
) -> Option<T> {
    let mut holders = BTreeMap::new();
    for (holder, place) in taken {
        let (count, highest) = holders.entry(holder).or_insert((0_usize, place));
        (*count, *highest) = (*count + 1, place.max(*highest));
    }
    let own = holders.get(newcomer).map_or(0, |&(count, _)| count);
    let (most, highest) = holders.into_values().max()?;
    (most > own + 1).then_some(highest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_larger_holder_gives_way_so_two_never_take_turns() {
        let taken = [("a", 1), ("b", 2), ("a", 5), ("a", 3), ("b", 6), ("c", 7)];
        assert_eq!(gives_way(&"d", taken), Some(5));
        assert_eq!(gives_way(&"c", taken), Some(5));
        assert_eq!(gives_way(&"b", taken), None);
        assert_eq!(gives_way(&"a", taken), None);
        assert_eq!(gives_way(&"b", [("a", 1)]), None);
    }
}
