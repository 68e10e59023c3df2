"""Runs one load on one cluster, and says where the time went."""
import collections, contextlib, json, os, re, shutil, subprocess as sp, tempfile, time
C = collections.Counter
TMP = os.environ.get('OUT', '/tmp')
def sh(c): return sp.run(c, shell=True, capture_output=True, text=True).stdout
def kids(p, f=''): return sh(f'pgrep -P {p} ' + (f'-f " {f}"' if f else '')).split()
@contextlib.contextmanager
def cluster(b, flags, disk='/dev/shm', sealed=False, env={}, cores=None):
    d = tempfile.mkdtemp(dir=disk, prefix='lab'); e = {**os.environ, **env}
    def up():
        u = sp.Popen((f'taskset -c {cores} ' * bool(cores) + f'{b} up --dir {d} --flash-latency 250us {flags}').split(), stdout=sp.PIPE, stderr=open(d + '/err', 'w'), env=e)
        assert u.stdout.readline().startswith(b'ready'), open(d + '/err').read()
        return u
    u = up()
    try:
        if sealed:
            u.terminate(); u.wait(); sh(f'''sed -i '/^encryption/d;1i encryption = "always"' {d}/cluster.toml'''); u = up()
        yield dict(b=b, d=d, e=e, S=kids(u.pid, 'server'), C=kids(u.pid, 'coordinator'))
    finally:
        u.terminate(); u.wait(); shutil.rmtree(d)
def bench(c, flags, secs=2, during=None, cores=None, name=''):
    log = c['d'] + '/log'; load = '' if '--trace' in flags or '--workload' in flags else '--workload larkspur'
    out = c['d'] + '/turns'; secs = max(secs, 8) if during else secs
    p = sp.Popen((f'taskset -c {cores} ' * bool(cores) + f"{c['b']} bench --cluster {c['d']}/cluster.toml {load} --no-audit {f'--duration {secs}s' * bool(secs)} --json {flags}").split(), stdout=sp.PIPE, stderr=open(log, 'w'), env={**c['e'], 'TURNS_OUT': out})
    after = None
    if during:
        while p.poll() is None and 'measuring' not in open(log).read(): time.sleep(.03)
        c['N'] = kids(p.pid); after = during(c)
    text = p.communicate()[0]
    if not text: return print(name, 'failed', open(log).read()[-300:])
    j = json.loads(text); l = j['latency_us']
    w = lambda n, k: '%s%d/%d/%d' % (n, k['mean'], k['p50'], k['p99']) if k and k.get('mean') else ''
    q = l.get('queued_hit') or {}
    print(name, '%dk+%dk' % (j['reads_per_s'] / 1e3, q.get('count', 0) / j['seconds'] / 1e3), w('h', l.get('ram_hit')), 'm%d' % ((l.get('all_misses') or {}).get('mean') or 0), w('w', l.get('write')), w('l', j.get('lateness_us') or l.get('lateness')),
          '%.1f+%.1f' % (j.get('node_work_us_per_read') or 0, j.get('server_work_us_per_read') or 0), flush=True)
    if os.path.exists(out): print(open(out).read(), end=''); os.remove(out)
    if after: after(j)
    return j
def counts(c):
    ev = ','.join('syscalls:sys_enter_' + s for s in 'sendto sendmsg recvfrom epoll_pwait epoll_ctl sched_yield futex pread64 pwrite64 fdatasync io_submit read write statx timerfd_settime'.split()) + ',net:net_dev_queue,cs,migrations,faults,sched:sched_waking'
    if not TRACES: ev = 'cs,migrations,faults'
    ps = {k: sp.Popen(f"perf stat -x' ' -e {ev} -p {','.join(c[k])} sleep 1", shell=True, stderr=sp.PIPE, text=True) for k in 'NSC'}
    outs = {k: p.communicate()[1] for k, p in ps.items()}
    def after(j):
        r = j['reads_per_s'] or j['writes_per_s']
        for k, o in outs.items():
            rows = [x.split() for x in o.splitlines() if x[:1].isdigit()]
            print(k, *('%s %.3f' % (re.sub('.*(enter_|:)', '', x[1]), int(x[0]) / r) for x in rows if int(x[0]) / r > .001))
    return after
TRACES = 'sys_enter_sendto' in sh('perf list tracepoint')
def record(c, hz=1500, secs=1.5):
    sh(f"perf record -q -N -B -F {hz} -g -o {TMP}/all.data {os.environ.get('CPUS', '-a')} sleep {secs}"); json.dump({k: c[k] for k in 'NSC'}, open(TMP + '/pids', 'w'))
    def after(j): open(TMP + '/unit', 'w').write(str(1e6 / hz / secs / (j['reads_per_s'] or j['writes_per_s'])))
    return after
def shares(k, most=20, user=30, kernel=0, width=16):
    """In µs for a read."""
    pids = ','.join(json.load(open(TMP + '/pids'))[k])
    unit = float(open(TMP + '/unit').read()); kinds, tops, ktops = C(), C(), C()
    for s in sh(f'perf script -i {TMP}/all.data --pid {pids} -F ip,sym --no-inline').strip().split('\n\n'):
        stack = [it.strip().partition(' ')[2] for it in s.strip().split('\n')]
        is_kernel = s.strip().startswith('ffff')
        call = [it[10:] for it in stack if it.startswith('__x64_sys_')] or ['yield' for it in stack if 'sched_yield' in it]
        crate = re.search(r'onecopy_(\w+)|memmove|memset|vdso|twox|crc|aes|gcm|hashbrown|alloc|free|postcard', stack[0])
        kinds[call[0] if call else 'kernel' if is_kernel else crate.group(crate.lastindex or 0) if crate else 'other'] += 1
        (ktops if is_kernel else tops)['.'.join(re.sub(r'::h[0-9a-f]{16}.*|::_?\{\{closure\}\}|[<>]', '', stack[0]).split('::')[-2:]).strip('_')[-width:]] += 1
    print(k, 'user %.1f kernel %.1f' % (tops.total() * unit, ktops.total() * unit))
    for cs, n in (kinds, most), (tops, user), (ktops, kernel):
        if n: print(*('%s %.2f' % (a, v * unit) for a, v in cs.most_common(n)))
def sched(c):
    sh(f'perf record -q -N -m 4096 -e sched:sched_switch {os.environ.get("CPUS", "-a")} -o {TMP}/sched.data sleep .6')
    def after(j):
        pat = re.compile(r'\[(\d+)\] +([\d.]+): prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)')
        runs, left, ran, gaps, blame, long, crowd = collections.defaultdict(list), {}, C(), C(), C(), C(), C()
        for m in pat.finditer(sh(f'perf script -i {TMP}/sched.data -F cpu,time,trace')):
            cpu, t, pc, pp, st, nc, np = m.groups(); t = float(t); r = runs[cpu]; pc = re.sub(r'[\d/:]', '', pc)
            d = t - r[-1][0] if r else 0; r.append((t, pc, pp, d)); ran[pc] += d
            if d > .001: long[pc] += d
            if pp in lanes: left[pp] = (t, cpu, len(r), st)
            if np in left:
                t0, c0, i, st = left.pop(np); g = t - t0
                gaps[st + ('<.1' if g < 1e-4 else '<.3' if g < 3e-4 else '<1' if g < 1e-3 else '<3' if g < 3e-3 else '>3')] += g
                if g > .001 and st[0] == 'R':
                    for _, n, p, d in runs[c0][i:]: blame[n + ('L' if d > .001 else 'M' if d > .0002 else 's')] += d
        for r in runs.values():
            by = collections.defaultdict(set)
            for t, _, p, _ in r: by[int(t * 200)].update({p} & lanes)
            crowd.update(map(len, by.values()))
        for n, cs in ('ran', ran), ('runs>1ms', long), ('lanes off', gaps), ('in gaps>1ms', blame): print(n, *('%s %d' % (a, v * 1e3) for a, v in cs.most_common(11) if v > .001))
        print('lanes on a core in 5ms', sorted(crowd.items()))
    lanes = set(lane_threads(c)); return after
def threads(p): return os.listdir(f'/proc/{p}/task')
def lane_threads(c):
    named = [t for p in c['S'] for t in threads(p) if open(f'/proc/{t}/comm').read().startswith('lane')]
    return named or [max(threads(p), key=lambda t: int(open(f'/proc/{p}/task/{t}/schedstat').read().split()[0])) for p in c['S']]
def steal(): return int(open('/proc/stat').readline().split()[8])
def volume(c, name, size='512MiB'): sh(f"{c['b']} volume create {name} --size {size} --cluster {c['d']}/cluster.toml")
def sqlite(c, lib):
    name = 'q%d' % time.time_ns(); volume(c, name, '8GiB')
    print(lib[-28:-20] or 'file', sh(f"cd {c['d']}; ONECOPY_CLUSTER=cluster.toml /usr/bin/python3 {os.path.dirname(os.path.abspath(__file__))}/sql.py {lib} {name} 2>&1")[-300:], flush=True)
def nbd(c, qemu=None, jobs='read:1M:8 randread:8k:16 write:1M:4 randwrite:8k:1 randwrite:8k:16 randwrite:4k:16', during=None):
    d = c['d']; volume(c, 'v'); sh(f'truncate -s 512M {d}/raw; rm -f {d}/s')
    g = sp.Popen((f'qemu-nbd -t -x v -f raw {qemu} -k {d}/s {d}/raw' if qemu else f"{c['b']} nbd v --socket {d}/s --cache 64MiB --cluster {d}/cluster.toml").split(), stdout=sp.DEVNULL, stderr=sp.DEVNULL, env=c['e'])
    while g.poll() is None and not os.path.exists(d + '/s'): time.sleep(.05)
    def fio(job, more=''):
        rw, bs, depth = job.split(':')
        f = sh(f'fio --name=x --ioengine=nbd --uri="nbd+unix:///v?socket={d}/s" --size=512M --randrepeat=0 --rw={rw} --bs={bs} --iodepth={depth} {more} --output-format=terse').strip().split('\n')[-1].split(';')
        return int(f[7]) + int(f[48])
    try: print('qemu' if qemu else 'nbd', 'fill', fio('write:1M:4'), *(f'{j} {fio(j, "--time_based --runtime=1")}' for j in jobs.split()), flush=True)
    finally: g.terminate(); g.wait()
