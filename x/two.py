import sys,subprocess as P,time,re,json,glob,datetime as T
name,cpus,kind,cores=sys.argv[1:5];opts=sys.argv[5:];D=f'/tmp/cold-{name}';P.run(['rm','-rf',D])
y='cluster: {tls: true}\nwarmupSec: 25\n'
if kind=='stop': y+='standing: {orders: 30000, skew: 1.0, reach: ["-0.20", "-0.04"], lifeSec: 300}\nlimits: {orderSize: 10000000, orderValue: "10000000", position: 1000000000}\n'
y+='durationSec: 48\nevents:\n'+''.join('  - {atSec: %d, do: %s, target: leader, forSec: 4}\n'%(s,kind) for s in(2,22,42));open(D+'.yaml','w').write(y)
o=P.run(['taskset','-c',cpus,'./crossvenue','run',D+'.yaml','--seed',str(int(time.time())%999983),'--out',D,'--router-cores',cores,'--router-jvm=-XX:ActiveProcessorCount=4']+['--router-jvm='+o for o in opts],stdout=P.PIPE,stderr=P.STDOUT,text=True)
print('##',kind,cores,*opts,'rc',o.returncode,*re.findall(r'Gaps.*|elections: \d+|\d+ refused',o.stdout))
z=min(json.loads(l)['t'] for l in open(D+'/client.jsonl') if '"timed":true' in l)/1e6;print(*P.getoutput(f'python3 x/c-gaps.py {D} {z}').split('\n')[:3],sep='\n')
for l in sorted(l for f in glob.glob(D+'/logs/router*') for l in open(f) if re.search('its leader|Shard: .*leading in|takes over|Logged on|Rehearsed',l)):
  t=T.datetime.fromisoformat(l[:23]+'+00:00').timestamp()-z;w=re.search('its leader|leading in term \d+,|takes over|Logged on|Rehearsed',l)[0]
  if w[0]=='R': print(f' R{t:.0f}',end='')
  elif t>0:
    if w[0] in'it' and t-globals().get('t0',-9)>1: t0=t;print(f'\n{t:.3f}',end='')
    elif 't0' in globals(): print(f" {w[0]}{(t-t0)*1000:.0f}",end='')
print()
