"""sql.py LIBRARY|- NAME: times SQLite on a volume, or on a file. Times are ms."""
import os, random, sqlite3, sys, time
lib, name = sys.argv[1:3]; N = int(os.environ.get('ROWS', 300_000))
if lib != '-':
    l = sqlite3.connect(':memory:'); l.enable_load_extension(True); l.load_extension(lib); name = f'file:{name}?vfs=onecopy&pool=16MiB'
db = sqlite3.connect(name, uri=True, isolation_level=None); x = db.execute
key = lambda: int(N * random.random() ** 3) * 7919 % N + 1
def t(what, n, f):
    a = time.time()
    for _ in range(n): f()
    print('%s %.3g' % (what, (time.time() - a) * 1e3 / n) if n > 1 else '%s %d' % (what, (time.time() - a) * 1e3), end=' ')
x('create table t(id integer primary key, n, b)')
t('load', 1, lambda: x(f'with recursive c(i) as (select 1 union all select i+1 from c where i<{N}) insert into t select i, 0, randomblob(100+abs(random())%300) from c'))
t('point', 5000, lambda: x('select * from t where id=?', (key(),)).fetchall())
t('range', 500, lambda: x('select sum(n) from t where id between ?1 and ?1+300', (key(),)).fetchall())
t('scan', 2, lambda: x('select sum(n) from t').fetchall())
t('bulk', 1, lambda: x('update t set n=1 where id%50=0'))
t('commit', 200, lambda: x('update t set n=n+1 where id=?', (key(),)))
t('transfer', 200, lambda: [x('begin immediate'), x('update t set n=n+1 where id=?', (key(),)), x('update t set n=n-1 where id=?', (key(),)), x('commit')])
assert x('select sum(n) from t').fetchone()[0] == N // 50 + 200
