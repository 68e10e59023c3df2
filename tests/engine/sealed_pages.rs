//! Pages that end in their own CRC-32C, so that all of them have one and the same.

use onecopy_client::{Access, Block, Eviction, Placement, Source};
use onecopy_inspect::Tier;
use onecopy_wire::crc32c;

use crate::{Setup, content, take};

fn sealed(round: u32) -> Block {
    let mut page = content(0, round);
    let (body, trailer) = page.split_last_chunk_mut().unwrap();
    *trailer = crc32c(body).to_le_bytes();
    page
}

#[test]
fn a_page_that_was_changed_and_never_written_is_never_read() {
    let setup = Setup::new();
    let engine = setup.open(Access::Exclusive).unwrap();
    let (written, changed) = (sealed(1), sealed(2));
    assert!(written != changed && crc32c(&written) == crc32c(&changed));

    let mut grant = engine.write(0, &written, Placement::Keep).unwrap().grant.unwrap();
    for eviction in [Eviction::Normal, Eviction::Ring] {
        assert!(engine.evict(grant, &changed, eviction));
        let (next, page, _) = take(&engine, 0);
        assert!(page == written, "a read gave the page that was never written");
        grant = next;
    }

    assert!(engine.evict(grant, &written, Eviction::Normal));
    setup.expect_copies(0, &[Tier::Ram]);
    let (_, page, source) = take(&engine, 0);
    assert!(page == written && source == Source::Ram);
}
