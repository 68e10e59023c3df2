# Cases whose set-up had to change

Three changes stop the set-up of ten older scripts: `restore` always asks, a disk stays suspect until it is cleared, and calls wait without the coordinators.
Unmended, some fail, and three of `restore`'s pass for nothing, since they take any refusal for a named risk. This patch mends them. They also need `WIRE=5`.

```diff
--- a/guards/one_bad_disk.py
+++ b/guards/one_bad_disk.py
@@ -23,2 +23,16 @@
 
+def is_settled():
+    """Clears a suspect disk once it has been read, as an operator who has mended it would."""
+    status = cluster.status()
+    damage = status.get("damage", {})
+    if damage.get("suspect_disks") and not damage["rereading"]:
+        assert damage["suspect_disks"] == [1], "the sound disk is suspect"
+        tally["cleared"] += 1
+        cluster.run("clear-suspect", "1", check=False)
+    return status.get("settled")
+
+
+cluster.settle = lambda seconds=30: wait_for(is_settled, seconds)
+
+
 def check(when):
@@ -57,3 +71,3 @@
     check(what)
-    if not wait_for(lambda: cluster.status().get("settled"), 40):
+    if not cluster.settle(40):
         verdict(False, f"not settled after {what}: {cluster.health()} {cluster.last_words('server-1', 5)}; {dict(tally)}")
--- a/loss/delete_returns_while_nodes_go_on.py
+++ b/loss/delete_returns_while_nodes_go_on.py
@@ -14,3 +14,3 @@
 oc("volume", "import", "v", "-", data=image(64, 1), check=True)
-node = Node("v")
+node = Node("v", 1)
 node.read(1)
--- a/loss/restore_forgets_added_server.py
+++ b/loss/restore_forgets_added_server.py
@@ -29,5 +29,5 @@
     oc("restore", "survey", "--server", k, "--data", f"server-{k}", "--out", f"{k}.survey", check=True)
-planned = show("restore", "plan", "--coordinator", 0, "--backup", "backup", "--out", "plan", *[f"{k}.survey" for k in surveyed])
-if planned.returncode:
-    verdict(True, "the plan was refused")
+planned = show("restore", "plan", "--accept-data-loss", "--coordinator", 0, "--backup", "backup", "--out", "plan", *[f"{k}.survey" for k in surveyed])
+if planned.returncode or b"AT RISK" in planned.stdout:
+    verdict(True, "the plan was refused, or names a risk")
 for k in surveyed:
--- a/loss/restore_forgets_revocations_and_names.py
+++ b/loss/restore_forgets_revocations_and_names.py
@@ -24,3 +24,3 @@
 
-print("restore plan:", plan_restore([0, 1]).text)
+print("restore plan:", plan_restore([0, 1], "--accept-data-loss").text)
 apply_restore([0, 1])
--- a/loss/restore_ignores_proof_of_later_writes.py
+++ b/loss/restore_ignores_proof_of_later_writes.py
@@ -27,3 +27,4 @@
     print(f"server {k}, shard 5:", json.loads(open(f"{k}.survey").read().split("\n")[1])["shards"]["5"])
-planned = show("restore", "plan", "--coordinator", 0, "--backup", "backup", "--out", "plan", "0.survey", "1.survey")
-verdict(planned.returncode != 0, "the plan was refused" if planned.returncode else "the plan named no risk")
+planned = show("restore", "plan", "--accept-data-loss", "--coordinator", 0, "--backup", "backup", "--out", "plan", "0.survey", "1.survey")
+is_named = b"AT RISK" in planned.stdout
+verdict(is_named, "the plan names a risk" if is_named else "the plan named no risk")
--- a/loss/restore_misses_added_server.py
+++ b/loss/restore_misses_added_server.py
@@ -29,6 +29,6 @@
 surveyed = [0, 1] if "omitted" in sys.argv else [0, 1, 2]
-plan = plan_restore(surveyed)
+plan = plan_restore(surveyed, "--accept-data-loss")
 print(f"restore plan exits {plan.returncode}: {plan.text}")
-if plan.returncode:
-    finish(True, "the plan asks the operator")
+if plan.returncode or "AT RISK" in plan.text:
+    finish(True, "the plan names a risk")
 apply_restore(surveyed)
--- a/loss/restore_planned_twice.py
+++ b/loss/restore_planned_twice.py
@@ -22,3 +22,3 @@
 def plan(out, surveys, backup="backup"):
-    return show("restore", "plan", "--coordinator", 0, "--backup", backup, "--out", out, *surveys).returncode == 0
+    return show("restore", "plan", "--accept-data-loss", "--coordinator", 0, "--backup", backup, "--out", out, *surveys).returncode == 0
 def apply(role, k, plan):
--- a/loss/restore_undoes_unfinished_shrink_and_import.py
+++ b/loss/restore_undoes_unfinished_shrink_and_import.py
@@ -26,3 +26,3 @@
     oc("restore", "survey", "--server", k, "--data", f"server-{k}", "--out", f"{k}.survey", check=True)
-show("restore", "plan", "--coordinator", 0, "--backup", "coordinator-0", "--out", "plan", "0.survey", "1.survey", "2.survey", check=True)
+show("restore", "plan", "--accept-data-loss", "--coordinator", 0, "--backup", "coordinator-0", "--out", "plan", "0.survey", "1.survey", "2.survey", check=True)
 for k in range(3):
--- a/loss/smeared_backup.py
+++ b/loss/smeared_backup.py
@@ -33,3 +33,7 @@
         servers[0] = start("server", 0)
-    settle(30), time.sleep(5)
+    for _ in range(10):  # Eight gaps make the disk suspect, and the runbook says to clear it.
+        if settle(3) and not {"disk-suspect", "disk-rereading"} & {it["code"] for it in status()["warnings"]}:
+            break
+        oc("clear-suspect", 0)
+    time.sleep(5), settle(30)
     before = health()
--- a/security/restore_lets_revoked_credential_in.py
+++ b/security/restore_lets_revoked_credential_in.py
@@ -18,3 +18,3 @@
     oc("restore", "survey", "--server", k, "--data", f"server-{k}", "--out", f"{k}.survey", check=True)
-oc("restore", "plan", "--coordinator", 0, "--backup", "backup", "--out", "plan", "0.survey", "1.survey", "2.survey", check=True)
+oc("restore", "plan", "--accept-data-loss", "--coordinator", 0, "--backup", "backup", "--out", "plan", "0.survey", "1.survey", "2.survey", check=True)
 for k in range(3):
```

`lib/wire.py` and `security/readonly_calls_fill_coordinator_memory.py` need the hello of [docs/wire-format.md](../docs/wire-format.md), which names a range of versions. In the second, `Relocate` is now action 4.
`failover/grey.py` must start its last node with `ME=50, WRITES=0, RATE=0`. With `WRITES` set, that node otherwise repeats the first one's values, which [passes for a wrong block](a-links-rate.md).

`stuck/pg_stays_down.py` must run its insert on a thread of its own. The WAL is now on the volume, so that insert waits for the very space that the script frees after it.
`stuck/discard_again_on_full_disk.py` stopped in 2 of 4 runs at its set-up's check that `status` shows `disk-full`, and in none of 10 that would have printed the details.
A full store gives some space back by itself now and then, which is the likely cause.
