#!/bin/bash
# x.sh BIN_DIR PART...: times the switches of ONECOPY_X.
B=$(realpath $1); shift; W=$(mktemp -d); trap 'kill $UP 2>/dev/null; wait; rm -rf $W $D' EXIT
for x in _ p n o s f l g ol; do printf '#!/bin/sh\nONECOPY_X=%s exec %s/onecopy "$@"\n' $x $B > $W/$x; chmod +x $W/$x; done
SC=${SC:-0-15}; NC=${NC:-16-31}
goal() { local xs=$1; shift; echo "# $* : $xs"; timeout 200 $B/onecopy-compare goal "$@" --runs 1 $(for x in $xs; do echo $W/$x; done) 2>$W/err | grep -E "^(k reads|p50|p99|all reads|write p50|node us|server us|other|node cores|${MORE:-zz})" | tr -s ' ' | tr '\n' ';'; echo; grep -i -A2 "^error" $W/err | cut -c1-300; }
up() { D=$(mktemp -d -p /dev/shm); taskset -c $SC $B/onecopy up --dir $D "$@" > $W/up 2>$W/uperr & UP=$!; for i in $(seq 600); do grep -q ready $W/up && break; sleep .1; done; export ONECOPY_CLUSTER=$D/cluster.toml; }
down() { kill $UP; wait $UP; rm -rf $D; }
bench() { local xs=$1; shift; echo -n "# $*:"; for x in $xs; do timeout 60 taskset -c $NC $W/$x bench --json --seed $RANDOM --no-audit --warmup 1s --duration 2s "$@" 2>$W/err | python3 -c "
import json,sys
r=json.load(sys.stdin);l=r['latency_us'];h=l['ram_hit'] or {'p50':0,'p99':0}
print(' $x %.0fk %.0f/%.0f w%.0f c%.2f e%s'%(r['reads_per_s']/1e3,h['p50'],h['p99'],(l['write'] or {'p50':0})['p50'],r['node_cpu_seconds']/r['seconds'],r['wrong_answers']+r['errors']),end=';')" 2>&1 | tail -1 | tr -d '\n'; done; echo; }
nbd() { local xs=$1; $B/onecopy volume create v --size 256MiB >/dev/null; for x in $xs; do taskset -c $NC $W/$x nbd v --socket $W/sock --cache 32MiB >/dev/null 2>&1 & local N=$!; while [ ! -S $W/sock ]; do sleep .1; done; echo -n "nbd $x"
 f() { timeout 60 taskset -c $NC fio --name=a --ioengine=nbd --uri="nbd+unix:///?socket=$W/sock" --size=256m --output-format=json "$@" | python3 -c "
import json,sys
t=sys.stdin.read();j=json.loads(t[t.index('{'):])['jobs'][0];print(' %.0f'%(j['read']['iops']+j['write']['iops']),end='')"; }
 [ $x = ${xs%% *} ] && f --rw=write --bs=1m --iodepth=4 >/dev/null
 for a in "randread 8k 1" "randread 8k 16" "read 1m 8" "randwrite 8k 16" "write 1m 4"; do set -- $a; f --rw=$1 --bs=$2 --iodepth=$3 --time_based --runtime=1; done; echo; kill $N; wait $N; rm -f $W/sock; done; }
for part; do S=$SECONDS; case $part in
t500) goal "p _ o l" twelfth --ram 16MiB --duration 2s --sync-latency 500us --only A,B,C,D;;
t20) goal "p _" twelfth --ram 16MiB --duration 2s --sync-latency 20us --only A,B;;
lone) goal "p _" one-write --duration 1s --ram 16MiB --sync-latency 20us --only A,B;;
peak) goal "s _ g" peak --ram 16MiB --duration 2s --only A,B,C;;
two) up --servers ${N:-12} --threads 1 --ram 16MiB --flash-latency 250us
  bench "s _ f" --workload larkspur --nodes 2 --depth 1024 --size 512MiB
  bench "s _ f" --workload larkspur --nodes 2 --rate 83k --size 512MiB
  bench "s _" --workload ram-hits --nodes 1 --depth 32 --size 96MiB; down;;
prof) SC=0-31 up --servers 36 --ram 16MiB --flash-latency 250us
  $W/_ bench --workload larkspur --nodes 12 --rate ${RATE:-500k} --warmup 2s --duration 12s --no-audit > $W/b 2>&1 & P=$!; sleep 11
  perf record -q -F 5000 -o $W/perf -p $(pgrep -P $P | head -2 | paste -sd,) sleep 2 2>&1 | tail -2; wait $P; grep -E "^(at storage|RAM hit)" $W/b
  perf report -i $W/perf --stdio --sort sym 2>/dev/null | grep -F '[.]' | sed -E 's/<impl[^>]*>>?//; s/ +/ /g; s/\[.\] //; s/[a-z_0-9]*:://g' | cut -c1-34 | head -44 | tr '\n' ';'; down;;
nbd) up --servers 3 --threads 4 --ram 128MiB; nbd "s _"; down;;
esac; echo "$((SECONDS-S))s"; done
