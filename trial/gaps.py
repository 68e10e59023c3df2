import sys,subprocess,collections as c
for W in 1,0:
  t=subprocess.run(f'perf script -i target/q{W}.data -F comm,event,ip,sym --no-inline',shell=True,capture_output=True,text=True).stdout
  ev=[]
  for l in t.split('\n'):
    if 'cpu-clock' in l or 'syscalls:' in l: ev.append(l)
    elif ev: ev[-1]+='\n'+l
  gaps=[[]]
  for e in ev:
    if 'lane' not in e.split()[0]: continue
    if 'syscalls:' in e: gaps.append([])
    else: gaps[-1].append(next((k for k in 'sys_sendto sys_recvfrom sys_pwrite sys_pread fallocate sys_futex sched_yield page_fault onecopy_store memmove twox server_rules'.split() if k in e),'other'))
  n=sum(map(len,gaps)); rest=sorted(i for g in gaps for i in range(len(g)))
  print('cpu ms',n/40,'to next look us',[25*rest[int(n*p)] for p in(.5,.9,.99,.999)])
  lim=rest[int(n*.97)]; L=c.Counter(k for g in gaps if len(g)>lim for k in g); print('  ',[(k,100*v//L.total()) for k,v in L.most_common(8)])
