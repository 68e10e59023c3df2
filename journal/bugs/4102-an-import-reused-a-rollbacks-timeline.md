# 4102: An import after a rollback began the rollback's timeline again

- **Found by.** An independent test.
- **How it showed.** The archive stopped at `00000002.history`, and a standby of the abandoned history confirmed a commit that it lacked.
- **Cause.** The number passed only the new volume's rollbacks.
- **Fix.** It also passes those that the original has had since the copy was taken.
- **Test.** `tests/cases/run 4102`.
- **What is left.** Without a `restore_command`, nothing tells of them if the original is deleted or in another cluster. A primary cannot catch the collision, as a standby never shows it its history.
