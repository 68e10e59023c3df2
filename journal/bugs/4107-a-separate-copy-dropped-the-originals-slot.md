# 4107: `DROP SUBSCRIPTION` on a separate copy dropped the original's slot

- **Found by.** A reading of `rebuild --separate`, and then the test below.
- **How it showed.** The publisher had no slot left, so the original could not go on without a new copy of its tables.
- **Cause.** The copy ran no workers, but its subscriptions still named the original's slots.
- **Fix.** The recovery that makes it separate disables them, and takes their slots' names away.
- **Test.** `a_separate_instance_drops_its_subscription_and_leaves_the_originals_slot`.
- **Cost.** `--separate` fails while a prepared transaction has changed a subscription.
- **What is left.** An import that is given no role is not recovered by `rebuild`, so it keeps those names.
