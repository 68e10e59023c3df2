# run.sh GOAL FLUSH SWITCHES...
goal=$1 flush=$2; shift 2
here=$(dirname $0); bin=${BIN:-$here/../target/quick}
echo "== $goal $flush"
for try in "$@"; do
  dir=$(mktemp -d -p /dev/shm); only=A; [ $try = bare ] && only="bare write"
  W_TRACE=$dir W_TRY=$try timeout 40 $bin/onecopy-compare goal $goal --sync-latency $flush --runs 1 --duration 2s --only "$only" $EXTRA $bin/onecopy 2>&1 | head -1 |
    sed -E "s/^[^:]*:/$try:/; s/k reads.s [0-9.]+, //; s/hit mean [0-9.]+, /hit /; s/miss mean [0-9.]+, //; s/hit %.*server us.read/srv/; s/ us.read//g; s/node cores.*server //; s/(write|mean on|at|in) //g; s/, / /g"
  [ $try = bare ] || python3 $here/stages.py $dir
  rm -r $dir
done
