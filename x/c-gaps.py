#!/usr/bin/env python3
"""c-gaps.py FOLDER ZERO: by the load's second, every gap over 45 ms in acknowledgements and children (all shards together), and the seconds that were not normal."""
import sys,json,glob,re,collections as C
A,z=sys.argv[1],float(sys.argv[2])*1e6;due={};key={};end={};acks=[];last=0;refused=C.Counter();why=C.Counter()
for l in open(A+'/client.jsonl'):
  if '"working"' in l: continue
  try: e=json.loads(l)
  except ValueError: continue
  k=e['event']
  if k=='submit':
    last=max(last,e['t'])
    if e['timeInForce']=='ioc': due[e['key']]=e['t']
  elif k=='ack': key[e['key']]=e['orderId'];acks.append(e['t'])
  elif k=='report' and e['status'] in('filled','cancelled','expired'): end[e['orderId']]=min(end.get(e['orderId'],1e20),e['t'])
  elif k=='refused': refused[int(e['t']-z)//10**7*10]+=1
  if k in('refused','retry'): why[k+' '+re.sub(r'\d+','',e.get('reason',''))[:60]]+=1
kids=[int(l[5:21]) for f in glob.glob(A+'/venues/*') for l in open(f) if '"event":"order"' in l]
for name,ts in(('ack',acks),('child',kids)):
  ts=sorted(t for t in ts if z<t<last);g=sorted(sorted(((b-a,a) for a,b in zip(ts,ts[1:]) if b-a>45000),reverse=True)[:24],key=lambda x:x[1]);print(name,'gaps, second:ms',*(f'{(a-z)/1e6:.1f}:{d//1000}' for d,a in g))
n=C.Counter();ok=C.Counter();out=[]
for k,t in due.items(): s=int(t-z)//10**6;n[s]+=1;ok[s]+=end.get(key.get(k),1e20)-t<=500000
for s in sorted(n):
  if ok[s]<.95*n[s]: out[-1].append(s) if out and out[-1][-1]==s-1 else out.append([s])
print('not normal:',*(f"{r[0]}-{r[-1]}({','.join(str(100*ok[s]//n[s]) for s in r[-6:])}%)" for r in out));print('refused by 10 s',dict(sorted(refused.items())));print(why.most_common(6))
