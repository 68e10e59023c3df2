# 856: one volume's attachments kept others from attaching

**Found by** a review of a2ec272c, with `one_volumes_attachments_keep_all_others_from_attaching.py`.

**How it showed.** Beside a credential that attached its volume in a loop, another engine's `open` and `volume create` took over 5 s or failed.

**Cause.** Every order for a volume was stale once any volume had changed.

**Fix.** [1007's rule](1007-a-shrink-waits-for-every-copy.md), by name, so that it covers creations: an order is stale only if the receipts cannot show that every change since its basis was to another name.

**Test.** The script, in CI. All three steps passed beside 1,831 changes. **Cost:** a look through at most 1,024 receipts, for an order that would have been refused.
