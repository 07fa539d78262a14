import sys,time,collections,re,pathlib,subprocess,itertools
sys.path.insert(0,'bench')
import stages
pathlib.Path("/tmp/disk").mkdir(exist_ok=True)
folder,secs,mode=sys.argv[1],float(sys.argv[2]),sys.argv[3]
P={}
for n,p in stages.processes(folder).items():
    c=(p/'cmdline').read_text().replace('\0',' ')
    v='ledger=tidewater' in c or 'ledger tidewater' in c
    k=c.split()[1]
    if k in('replica','observer'): P[p]=('v' if v else 'c')+k[0]
def sample():
    u=collections.Counter()
    for p,r in P.items():
        for t in p.glob('task/*'):
            try:
                n=re.sub(r'-\d+$','',(t/'comm').read_text().strip())[:9]
                a,b,c=map(int,(t/'schedstat').read_text().split())
                io=dict(l.split(': ') for l in (t/'io').read_text().splitlines())
            except OSError: continue
            u[r,n,'c']+=a/1e9;u[r,n,'w']+=int(io['write_bytes'])/1e6;u[r,n,'k']+=c;u[r,n,'r']+=int(io['read_bytes'])/1e6
    return u
def dev(): return max((int(l.split()[9])*512/1e6,int(l.split()[5])*512/1e6) for l in open('/proc/diskstats'))
a=sample();t=time.time();d0=dev()
if mode.startswith('perf'):
    r=mode[4:6];pids=','.join(p.name for p in P if P[p]==r)
    time.sleep(secs/2);subprocess.run(f'perf record -F 499 -o /tmp/disk/p.data -p {pids} -- sleep 8',shell=True,capture_output=True)
time.sleep(max(0,secs-(time.time()-t)));u=sample()-a;secs=time.time()-t
print("device w,r",[round((x-y)/secs) for x,y in zip(dev(),d0)])
for r in 'vr','vo','cr','co':
    f=lambda k,m:' '.join(f'{n} {x/secs:.{2 if k=="c" else 0}f}' for (q,n,j),x in u.most_common() if q==r and j==k and x/secs>m)
    T=lambda k:sum(x for (q,n,j),x in u.items() if q==r and j==k)/secs
    rss=max(int(re.search(r'VmRSS:\s+(\d+)',(p/'status').read_text())[1]) for p in P if P[p]==r)//1024
    print(r,f'{T("c"):.2f}c {T("k")/1e3:.1f}k {T("w"):.0f}MB r{T("r"):.0f} {rss}M:',f('c',.04),'|',f('w',1))
