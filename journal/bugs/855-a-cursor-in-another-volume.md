# 855: A cursor showed another volume's blocks

- **Found by** an independent review of 0.4.0, case security/listing_shows_another_volumes_blocks.py.
- **How it showed.** A listing was empty or not by what another volume held.
- **Cause.** Only the query's volume was checked.
- **Fix.** A cursor outside that volume is refused.
- **Test.** One more refused query in tests/security/rights.rs.
- **Cost, and what is left.** None known.
