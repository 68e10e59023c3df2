# 1570: Three surprises in a change of authority

- **Found by.** Going through the manual's steps under a running PostgreSQL, also out of order.
- **How they showed.**
  - `retire` with no `add` or `switch` exited 0, and said that nothing of the old key counts. That key was still the authority.
  - `switch` gave each file to the authority's owner. PostgreSQL's user could no longer read its own, and its queries hung from `retire` on.
  - Revoking a serial from before `switch` said "Revoked", and the holder's renewed file went on working.
- **Causes.** `retire` took a directory with no change under way for one whose change had ended. `switch` wrote its files as `issue` does. Nothing linked a holder's two serials.
- **Fixes.** `retire` needs the file that `add` makes, which it removes last. `switch` keeps each owner, as the other steps do. `revoke` names the holder's other valid serials.
- **Test.** `authority::a_change_of_authority_keeps_files_owners_and_claims_no_more_than_it_has_done`.
- **Tried by another tester,** on a running cluster. `retire` and `switch` were refused out of their order, `add` and `switch` could be repeated, and a file kept its owner and went on working. `revoke` was not tried.
