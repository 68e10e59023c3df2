# 4353: an old NBD client was served after another host had written through a shared gateway

- **Found by.** An independent test.
- **How it showed.** A default gateway was stopped under its client, and another host wrote through `--shared`. The first started again, and its client overwrote that write from its cache.
- **Cause.** Only an attachment ended a gateway's succession, and a shared gateway makes none.
- **Fix.** A shared gateway that may write gives the new order `Intrude` as it starts. That ends the succession and outdates the stranded clients, unless its own note shows that they are its own.
- **Test.** `tests/cases/run 4353`, and `stranded::tests`.
- **Cost.** One order at such a gateway's start, and a new edit in version 8.
- **What is left.** It needs the finalize. A program that writes the volume through the library, with no attachment, still leaves no trace.
