"""probe.py DIR emberfall run ...: where and when deliveries were late."""
import sys,os,subprocess,time,glob,json,re,collections,datetime
d=sys.argv[1]; os.makedirs(d,exist_ok=True)
p=subprocess.Popen(sys.argv[2:]+['--directory',d+'/w','--report',d+'/report'],env={**os.environ,'PROBE':d},stdout=open(d+'/out','w'),stderr=subprocess.STDOUT)
S=[];logs={};pids={}
while p.poll() is None:
    time.sleep(.25)
    if len(pids)<3 or len(S)<40:
        for f in glob.glob(d+'/w/*/*/node.log'): logs.setdefault(f,None); logs[f]=logs[f] or open(f)
        for c in glob.glob(f'/proc/{p.pid}/task/*/children'):
            try:
                for k in open(c).read().split():
                    m=re.search(r'(?:voter|edge)(\d)',open(f'/proc/{k}/cmdline').read())
                    if m: pids[k]=m[1]
            except OSError: pass
    s={}
    for k,n in pids.items():
        for t in glob.glob(f'/proc/{k}/task/*'):
            try: s[n,open(t+'/comm').read().strip()[:4],t]=[int(x)//10**6 for x in open(t+'/schedstat').read().split()[:2]]
            except OSError: pass
    S.append((time.time(),s,[int(l.split()[8])*10 for l in open('/proc/stat') if re.match(r'cpu\d',l)]))
out=open(d+'/out').read()
for l in out.split('\n'):
    if re.search('healthy|stalled|servers:|^  (own|nearby)|Audit |rror',l): print(' '.join(l.split())[:130])
Q=[json.load(open(f)) for f in glob.glob(d+'/*.json')]; t0=Q[0][0]/1e6
ev=[]
for f,h in logs.items():
    for l in h:
        for pat,name in [('leaving exit','L'),('started role','S'),('serving=true','up'),('no longer the','dep'),('elected','el'),('checkpoint','ck')]:
            if pat in l:
                t=datetime.datetime.fromisoformat(l[:26]+'+00:00').timestamp()-t0
                if t>0: ev.append((t,name+f[-10]))
print(' '.join(f'{n}@{t:.1f}' for t,n in sorted(ev)))
B=[[(sum if c>9 else max)(q[1][b][c] for q in Q) for c in range(12)] for b in range(1000)]
n=max(b for b in range(1000) if max(B[b][:4]))
print('max/2s',*[max(max(x[:4]) for x in B[b:b+8]) for b in range(0,n,8)])
print('t deliv own mover gap moves stalled | steal max/sum | run+wait')
rows=sorted(range(n),key=lambda b:-max(B[b][:4]))[:30]
for b in sorted(set(rows)|set(range(4,n,40))):
    i=max(1,min(len(S)-1,sum(s[0]<t0+(b+.5)/4 for s in S)));(_,a,sa),(_,z,sz)=S[i-2],S[i]
    th={}
    for k,v in z.items():
        u=a.get(k,[0,0]); x=(v[0]-u[0],v[1]-u[1]); th[k[:2]]=max(th.get(k[:2],(0,0)),x,key=sum)
    st=[y-x for x,y in zip(sa,sz)]; r=B[b]; j=lambda x:','.join(map(str,x))
    print(b/4,j(r[:4]),j(r[4:8]),*r[8:],f'|{max(st)}/{sum(st)}|',*[f'{k[1]}{k[0]}:{v[0]}+{v[1]}' for k,v in sorted(th.items(),key=lambda x:-sum(x[1]))[:4]])
