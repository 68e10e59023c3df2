# 4102: An import after a rollback began the rollback's timeline again

- **Found by.** An independent test.
- **How it showed.** The archive stopped at `00000002.history`, and a standby of the abandoned history confirmed a commit that it lacked.
- **Cause.** The number passed only the new volume's rollbacks.
- **Fix.** It also passes those that the original has had since the copy was taken.
- **Test.** `tests/cases/run 4102`.
- **What is left.** Nothing in one cluster, since [4104](4104-a-crash-in-the-first-start-skips-a-timeline.md). For another, see [4106](4106-another-cluster-reuses-a-timeline.md).
