# 853: Another node used an attached volume

- **Found by** an independent review of 0.4.0, case security/another_node_uses_an_attached_volume.py.
- **How it showed.** Its write committed while the engine's lease stayed live.
- **Cause.** Only the generation was compared, which anyone can read.
- **Fix.** The node is compared too.
- **Test.** That case.
- **Cost, and what is left.** None known.
