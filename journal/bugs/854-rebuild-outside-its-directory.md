# 854: rebuild wrote outside its directory

- **Found by.** An independent review of 0.4.0, case security/pg_rebuild_writes_outside_its_directory.py.
- **How it showed.** A crafted listing overwrote two files.
- **Cause.** No path of a skeleton was checked.
- **Fix.** A skeleton is refused unless each entry is one that a scan could have listed, and each file's runs fit its length.
- **Test.** `a_listing_names_only_what_a_scan_could_have`.
- **Cost.** None.
