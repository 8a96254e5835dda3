#!/usr/bin/env bash
# One node, which is the only voter, loses one sealed file of 'd'. Loads into 'd' and 'other' go on, and the manual says to drop 'd' and restore its backup. But first an
# earlier erase is run again, which the manual calls safe. From then on the catalog never has a leader, even after a restart: 'other' can't be read or loaded, and drop fails.
# Cause: Leader.erase logs the command unchecked. Applying it looks the erasure's id up in the lost file (VersionLog.erase), so Applier replays the log and fails there for ever.
# Right: only that erase fails, and 'other' and drop work. CONTROL=1 does not run the erase again. VOTERS=3 has three, which all lose the file.
[[ -n ${PORT:-} ]] || exit 2
exec "${PYTHON:-python3}" - <<'PY'
import atexit, glob, http.client, http.server, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
P, PC, CONTROL, W = int(os.environ['PORT']), os.environ.get('PERMACODE', os.getcwd() + '/bin/permacode'), os.environ.get('CONTROL'), tempfile.mkdtemp()
os.chdir(W); os.mkdir('witness'); os.environ.update(TMPDIR=W, XDG_STATE_HOME=W + '/state', PERMACODE_WITNESS=W + '/witness'); os.environ.pop('PERMACODE_CREDENTIAL', None); procs = {}
def say(*a): print(*a, flush=True)
def end(sig, *names):
    for n in names: procs[n].send_signal(sig)
    for n in names: procs.pop(n).wait()
def finish(code, text):
    say(text); end(9, *list(procs)); os.chdir('/'); say('kept', W) if os.environ.get('KEEP') else shutil.rmtree(W, True); os._exit(code)
def must(ok, what): return ok or finish(2, 'SETUP FAILED: ' + what)
sys.excepthook = lambda *e: finish(2, ''.join(traceback.format_exception(*e)))
for each in signal.SIGTERM, signal.SIGINT: signal.signal(each, lambda *_: finish(2, 'Interrupted'))
def ad(i): return '127.0.0.1:%d' % (P + i)
def seeds(*nodes): os.environ['PERMACODE_CLUSTER'] = ','.join(map(ad, nodes))
def spawn(name, *a, **env): procs[name] = subprocess.Popen(a, stdin=subprocess.DEVNULL, stdout=open('%s.log' % name, 'a'), stderr=subprocess.STDOUT, env=dict(os.environ, **env))
def node(i, *more, **env): spawn(i, PC, 'node', '--data', '%s/n%d' % (W, i), '--listen', ad(i), '--seeds', os.environ['PERMACODE_CLUSTER'], '--memory', '320m', *more, **env)
def pc(words, stdin='', quiet=False):   # Each call is a client that remembers nothing.
    t = time.time(); r = subprocess.run([PC, *words.split()], input=stdin, capture_output=True, text=True, timeout=200, env=dict(os.environ, XDG_STATE_HOME=tempfile.mkdtemp(dir=W)))
    if not quiet: say('$ permacode %s  -> exit %d after %.0f s: %s' % (words, r.returncode, time.time() - t, (r.stdout + r.stderr).strip()[:420]))
    return r
def ok(words, stdin=''): r = pc(words, stdin); must(r.returncode == 0, words); return r.stdout
def clean(s): return s['ready'] and not s['problems'] and not any(d['shards_degraded'] or d['replicas_to_move'] for d in s['dictionaries'])
def until(seconds, test=clean):   # The first status that passes the test, or None.
    last = time.time() + seconds
    while time.time() < last:
        out = pc('status --json --timeout 5', quiet=True).stdout
        if '"nodes"' in out and test(json.loads(out)): return json.loads(out)
        time.sleep(.5)
def leader(): return int(must(until(60), 'a clean status')['leader'].split(':')[1]) - P
def hours(name, first, last):   # One load of 2,000 new ids for each hour, through a gateway.
    if 'gateway' not in procs: spawn('gateway', PC, 'gateway', '--flight', ad(30), '--http', ad(31), '--memory', '512m', '--calls', '1')
    last_time = time.time() + 150
    while first <= last:
        must(time.time() < last_time, 'the hourly loads'); c = http.client.HTTPConnection('127.0.0.1', P + 31, timeout=60)
        try:
            c.request('POST', '/v1/load', json.dumps(dict(dictionary=name, id='hour-%d' % first, values=['user-%d-%d' % (first, i) for i in range(2000)])), {'Content-Type': 'application/json'})
            first += c.getresponse().status == 200
        except (OSError, http.client.HTTPException): time.sleep(.3)
def seal():   # Voters seal older versions at each snapshot: after 2,048 loads, or 2 MiB of changes. A large erasure in another dictionary saves the wait.
    end(9, 'gateway'); open('junk.txt', 'w').write(''.join('junk-%d\n' % i for i in range(250000))); ok('create junk --shards 2 --replicas 1'); ok('load junk junk.txt --memory 400m')
    for _ in range(4):
        ok('erase junk junk.txt --confirm junk --memory 400m --no-wait'); time.sleep(1)
        if glob.glob('n0/catalog/sealed-*'): break
    ok('drop junk --confirm junk'); must(until(60), 'a clean status')
nodes = range(int(os.environ.get('VOTERS', 1))); seeds(*nodes); [node(i) for i in nodes]
ok('init --timeout 100'); must(until(60, lambda s: clean(s) and len(s['nodes']) == len(nodes)), 'the nodes')
ok('create d --shards 256 --replicas %d' % len(nodes)); ok('create other --shards 4 --replicas %d' % len(nodes)); ok('load other - --memory 320m', 'apple\n')
erase = 'erase d - --confirm d --memory 320m --timeout 20 --no-wait', 'user-1-1\n'
hours('d', 1, 24); ok(*erase); hours('d', 25, 66); seal()
lost = [f for f in glob.glob('n*/catalog/sealed-*') if all(word in open(f, 'rb').read() for word in (b'erase', b'hour-'))]; must(sum(not f.endswith('.twin') for f in lost) == len(nodes), "the erasure's sealed file")
[os.remove(f) for f in lost]; say('--- Lost:', *lost); ok('load d - --memory 320m', 'user-67-1\n'); ok('load other - --memory 320m', 'banana\n')
if not CONTROL: pc(*erase)
end(15, *nodes); [node(i) for i in nodes]; say('--- Restarted.')
failed = [pc('load other - --memory 320m --timeout 45', 'cherry\n').returncode, pc('decode other - --out - --version 1 --memory 320m --timeout 20', '1\n').returncode, pc('drop d --confirm d --timeout 15').returncode]
if not any(failed): finish(0, "OK: 'other' works, and 'd' can be dropped")
loops = [line for line in open('0.log') if 'will rebuild its state' in line and 'sealed-' in line]; must(all(failed) and len(loops) > 20, 'a voter that replays its log over and over')
finish(1, "FAULT: the sound dictionary 'other' is out of reach for good, and 'd' can't be dropped. The voter has logged this %d times: %s" % (len(loops), loops[-1].strip()[:250]))
PY
