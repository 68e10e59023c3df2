from hosts import *
BLOCKS = 8192
rig = Rig(servers=3, ram="64MiB", start=False, under=os.environ.get("UNDER","/dev/shm"))
on=lambda *c: os.sched_setaffinity(0,[c[0]-16+int(os.environ.get("CORE",16))])
on(20)
for i in range(3): rig.coordinator(i)
for i in range(3): on(16+i); rig.server(i)
on(19)
p=rig.run("status","--wait","30s",check=False)
if p.returncode: sys.exit(p.stdout+p.stderr+rig.log(0)[-1500:])
rig.run("volume", "create", "v", "--size", "1GiB")
rig.run("volume", "create", "bulk", "--size", "1GiB")
rig.fill(BLOCKS)
def quiet():
    on(19); j=rig.done(rig.load(BLOCKS=BLOCKS, DEPTH=64, RATE=5000, WRITES=0.05, SECS=2+3*("PERF" in os.environ))); return "r %.0f/%.0f w %.0f/%.0f"%tuple(1e3*j[a][b] for a in "rw" for b in("p50_ms","p99_ms"))
print("alone",quiet(),end="")
for W in 1,0:
  on(20)
  L = [rig.load(VOL="bulk", FIRST=k << 14, BLOCKS=1 << 14, DEPTH=1024, WRITES=W,SCAN=1-W, SEQ=1, SECS=4+3*("PERF" in os.environ)) for k in range(2)]
  time.sleep(1.7)
  if os.environ.get("PERF"): subprocess.Popen(f"perf record -q -N -m 512 -e cpu-clock/period=25000,call-graph=fp/ -e syscalls:sys_enter_epoll_pwait -o target/q{W}.data -p {rig.srv[0].pid} sleep 1",shell=True)
  print(" |",quiet(),"bulk" if W else "scan",sum(rig.done(it)["rw"[W]]["per_s"] for it in L),end="")
print()
