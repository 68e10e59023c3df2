#!/bin/bash
# usage: sqlite_read_only.sh ONECOPY     (needs sqlite3; libonecopy_sqlite.so lies beside the binary)
# Exit 0 if a read-only credential can SELECT.
OC=$(realpath "${1:?binary}"); D=$(mktemp -d /var/tmp/ro.XXXX); cd $D
export ONECOPY_CLUSTER=$D/c/cluster.toml
$OC up --dir $D/c --ram 16MiB >up.log 2>&1 & UP=$!
trap 'kill $UP; wait; cd /; rm -rf $D' EXIT
for _ in $(seq 100); do grep -q ready up.log && break; sleep .2; done
$OC volume create app --size 1GiB >/dev/null
sql() { sqlite3 :memory: ".load $(dirname $OC)/libonecopy_sqlite" ".open file:app?vfs=onecopy$1" "$2"; }
sql '' 'create table t(x); insert into t values (1)'; $OC credential issue node ro --volumes app --read-only >/dev/null
export ONECOPY_CREDENTIAL=$D/c/credentials/node-ro.pem; bad=0
sql '&mode=ro' 'select * from t' || { echo "FAIL: SQLite cannot read"; bad=1; }
exit $bad
