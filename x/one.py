import sys,os,subprocess as P,time,glob,re,json,collections as C,datetime as T
name,cpus,shards,cores=sys.argv[1:5];opts=sys.argv[5:];D=f'/tmp/cold-{name}';P.run(['rm','-rf',D])
open(D+'.yaml','w').write('cluster: {tls: true, shards: %s}\nwarmupSec: 14\ndurationSec: 60\nevents:\n  - {atSec: 1, do: kill, target: all, forSec: 4, reboot: true}\n'%shards)
p=P.Popen(['taskset','-c',cpus,'./crossvenue','run',D+'.yaml','--out',D,'--router-cores',cores,'--router-jvm=-XX:ActiveProcessorCount=4']+['--router-jvm='+o for o in opts],stdout=P.PIPE,stderr=P.STDOUT,text=True)
seen=''
for l in p.stdout:
  seen=l
  if '*' in l: break
else: print('ended',seen);sys.exit()
k=time.time()
def cpu():
  r=C.defaultdict(C.Counter)
  for c in P.check_output(['pgrep','-P',str(p.pid)],text=True).split():
    try:
      cmd=open(f'/proc/{c}/cmdline').read().split('\0');w='r'+cmd[cmd.index('--id')+1] if 'router' in cmd else 'load' if 'load' in cmd else 'ven'
      for t in glob.glob(f'/proc/{c}/task/*/stat'):
        a,b=open(t).read().split('(',1)[1].rsplit(')',1);b=b.split();r[w][a[:2] if a[:2] in('C1','C2','GC','G1') else re.match('[A-Za-z]*',a)[0][:5]]+=int(b[11])+int(b[12])
    except (OSError,ValueError): pass
  return r
a=cpu();time.sleep(14);b=cpu();time.sleep(k+30-time.time());p.terminate();p.communicate()
ev=C.defaultdict(list)
for f in sorted(glob.glob(D+'/logs/router-*.log')):
  for l in open(f):
    try: t=T.datetime.fromisoformat(l[:23]+'+00:00').timestamp()-k
    except ValueError: continue
    for w in('API built','Replayed','serves','leading in term','has listed','Logged on'):
      if w in l and 1<t<29.5 and 'longer' not in l: ev[w].append(f'{t:.1f}'+('r'+f[-5] if 'leading' in w else ''))
due={};key={};end={};acks=[];why=C.Counter();z=k*1e6
for l in open(D+'/client.jsonl'):
  try: e=json.loads(l)
  except ValueError: continue
  x=e['event']
  if x=='submit' and e['timeInForce']=='ioc': due[e['key']]=e['t']
  elif x=='ack': key[e['key']]=e['orderId'];acks.append(e['t'])
  elif x=='report' and e['status'] in('filled','cancelled','expired'): end.setdefault(e['orderId'],e['t'])
  if x in('refused','retry') and e['t']>z: why[x[:3]+':'+re.sub(r'\d+','',e.get('reason',''))[:26]]+=1
n=C.Counter();ok=C.Counter();lat=C.defaultdict(list)
for q,t in due.items(): s=int(t-z)//10**6;n[s]+=1;d=end.get(key.get(q),1e20)-t;ok[s]+=d<=500000;lat[s].append(d)
bad=[s for s in range(28) if ok[s]<.95*n[s] or not n[s]];f=lambda s:min(99999,sorted(lat[s])[len(lat[s])//2]//1000) if lat[s] else -1
print(f"## {shards}sh {cores}c {' '.join(opts)}: ack {(min([t for t in acks if t>z+1e6] or [z])-z)/1e6:.1f} NORMAL {max(bad)+1} p50@10.. {[int(f(s)) for s in range(10,28,2)]}")
print(' '.join(w[:6]+' '+','.join(v if w[0] in'l' else [min(v,key=float),max(v,key=float)]) for w,v in ev.items()))
for w in sorted(b): print(w,' '.join(f'{t}{c/100:.1f}' for t,c in (b[w]-a[w] if w[0]!='r' else b[w]).most_common(7 if w[0]=='r' else 3)),end='|')
print('\n',dict(why.most_common(6)))
