import sys,json,collections as c
j=json.load(open(sys.argv[1]));print([round(j[k],1) for k in ['reads_per_s','node_work_us_per_read','server_work_us_per_read']],[int(j['latency_us']['ram_hit'][k]) for k in('mean','p50','p99')])
inc,own=c.Counter(),c.Counter()
K='sys_sendto sys_sendmmsg sys_recvfrom sys_recvmmsg sys_epoll sys_poll sched_yield sys_pwrite sys_pread net_rx_action ep_poll_callback ip_make_skb ip_route_output_flow skb_release_data tcp_send_ack timerfd_settime'.split()
for s in sys.stdin.read().split('\n\n'):
    f=[l.split(None,1)[-1] for l in s.strip().split('\n')[1:]]
    if not f or s.split()[0] in ('swapper','perf'): continue
    own[f[0].replace('aws_lc_0_48_0_','').replace('_unaligned_erms','').split('::')[-1][:22]]+=1; inc['all']+=1
    inc.update(k for k in K if k in s)
    if 'onecopy_net' in f[0]: inc['net']+=1
u=1e6/499/1.5/j['reads_per_s']
for t in inc,own: print(', '.join(f'{k} {n*u:.1f}' for k,n in t.most_common(34)))
