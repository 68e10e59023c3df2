//! The pages that hold the program's code.

use std::fs;
use std::ops::Range;

/// From Linux 6.1. Not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;

/// Asks the kernel to map the code with huge pages, which all its processes still share. A read
/// passes through hundreds of small ones. See journal/huge-pages-for-code.md.
pub fn use_huge_pages() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let Some(code) = mapping_of(&maps, use_huge_pages as *const () as usize) else { return };
    // If the second is refused for now, the first has the kernel try again later.
    for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
        // SAFETY: neither changes what the memory holds.
        unsafe { libc::madvise(code.start as *mut libc::c_void, code.len(), advice) };
    }
}

fn mapping_of(maps: &str, address: usize) -> Option<Range<usize>> {
    let number = |hex| usize::from_str_radix(hex, 16).ok();
    let mut ranges = maps.lines().filter_map(|line| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(number(start)?..number(end)?)
    });
    ranges.find(|range| range.contains(&address))
}
