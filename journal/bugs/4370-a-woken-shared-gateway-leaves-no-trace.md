# 4370: a shared gateway that wakes leaves no trace

- **Found by.** An independent test of the fix of [4353](4353-a-shared-gateway-left-no-trace.md), of which it is the rest.
- **How it shows.** A shared gateway is paused, so a default one gets the volume, and is then stopped under its client. The shared one wakes and writes. The default one starts again, and its old client undoes that write.
- **Cause.** `Intrude` is given only at a gateway's start, and a paused one may never see the attachment that came and went.
- **Open.** Nothing was built. Giving the order again at the gateway's stop would miss a kill. Giving it before each answer that follows a change of the volumes would make writes wait for the coordinators at every snapshot.
  What would mend it, and the library's writers too: a gateway that leaves under clients notes each shard's position, and its successor lists what has changed since.
- **Test.** `tests/cases/run 4370`, which is expected to fail.
