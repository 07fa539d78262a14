#!/usr/bin/env python3
"""A temporary probe: PROGRAM SCENARIO:SWITCHES:SCHEDULING [SCALE]."""
import json,os,re,subprocess,sys,tempfile,time,threading
from collections import Counter,defaultdict
from pathlib import Path
prog=sys.argv[1]; name,flags,sched=sys.argv[2].split(':')
root=Path(__file__).parent.parent
file,dur,scale,(t0,t1)={'c':('cascade',51,'1',(28,48)),'w':('worst-day',76,'0.5',(48,72)),'f':('flood',32,'1',(14,28))}[name]
scale=(sys.argv[3:]+[scale])[0]
def tasks(pid):
    for t in Path(f'/proc/{pid}/task').iterdir():
        try: yield int(t.name),'main' if int(t.name)==pid else re.sub(r'execute-\d+','help',(t/'comm').read_text().strip())
        except OSError: pass
with tempfile.TemporaryDirectory() as d:
    s=re.sub(r'duration = "\d+s"',f'duration = "{dur}s"',(root/f'drills/{file}.toml').read_text())
    if name=='w': s=s.replace('"65s"','"50s"').replace('-12.0','-10.5').replace('"80s"','"70s"')
    Path(d,'s.toml').write_text(s); start=time.time()
    p=subprocess.Popen([prog,'drill',d+'/s.toml','--json','--scale',scale,f'--data={d}/data'],stdout=subprocess.PIPE,stderr=subprocess.PIPE,text=True,env={**os.environ,'X':flags})
    for l in p.stderr:
        if re.match(r'\s*1s .*/s',l): break
    else: sys.exit(l+p.stdout.read())
    began=time.time()-1
    threading.Thread(target=p.stderr.read,daemon=True).start()
    kids=[int(k) for f in Path(f'/proc/{p.pid}/task').glob('*/children') for k in f.read_text().split()]
    cmd={k:Path(f'/proc/{k}/cmdline').read_text() for k in kids}
    venue=sorted((k for k in kids if '--ledger=tidewater\0' in cmd[k]),key=lambda k:re.search(r'--replica=(\d)',cmd[k])[1])
    def until(t): time.sleep(max(0,began+t-time.time()))
    until(8)
    logs=sorted(Path(d,'data/logs').glob('tidewater-*'))
    leader=venue[max(range(5),key=lambda i:(re.findall(r'TRACE (\S+)',logs[i].read_text()) or ['0'])[-1])]
    th=[(k,t,n) for k in kids+[p.pid] for t,n in tasks(k)]
    ALL=os.sched_getaffinity(0)
    def apply(v):
        for k,t,n in th:
            if k not in venue: continue
            ex=n in('execute','help'); bg=n.startswith(('compute','cuts','record','snapshot','verdicts'))
            core={sorted(ALL)[2+6*venue.index(k)]}
            try:
                pol=os.SCHED_BATCH if ('b' in v and bg) or ('B' in v and not ex) else os.SCHED_OTHER
                os.sched_setscheduler(t,pol,os.sched_param(0))
                nice=3*(n=='compute-low')
                if 'l' in v and bg: nice=7
                if 'L' in v and not ex: nice+=5
                if 'h' in v and ex: nice=-10
                if 'H' in v and (ex or n in('lead','main','log')): nice=-10
                os.setpriority(os.PRIO_PROCESS,t,nice)
                os.sched_setaffinity(t,core if n=='execute' and ('p' in v or 'P' in v) else ALL-core if 'p' in v else ALL)
            except OSError: pass
    def read():
        c=Counter()
        for k,t,n in th:
            try: a,b,_=map(int,Path(f'/proc/{k}/task/{t}/schedstat').read_text().split())
            except OSError: continue
            r='L' if k==leader else 'F' if k in venue else 'O'
            if r=='O': n='drill' if k==p.pid else 'homes'
            c[r,n,0]+=a; c[r,n,1]+=b
        f=open('/proc/stat').readline().split(); c['O','idle',0]=(int(f[4])+int(f[5]))*1e7; c['O','steal',0]=int(f[8])*1e7
        c['t']=time.time(); return c
    def pc(c,r,n): return f"{c[r,n,0]/c['t']/1e7:.0f}/{c[r,n,1]/c['t']/1e7:.0f}"
    print('==',sys.argv[2],f'load {began-start:.0f}s')
    if sched=='rot':
        sums=defaultdict(Counter); until(13); total=Counter()
        while time.time()-began<41:
            for v in ['-','b','B','l','L','h','p','hp']:
                apply(v); a=read(); time.sleep(.95); c=read()-a; sums[v]+=c; total+=c
        print(*(f"{v} {pc(c,'L','execute')} {pc(c,'F','execute')};" for v,c in sums.items()))
    else:
        if sched: apply(sched)
        until(t0); a=read(); until(t1); total=read()-a
    for r in 'LFO': print(r,*(f'{k[1][:4]+k[1][7:9]} {pc(total,r,k[1])}' for k,v in total.most_common() if k!='t' and k[0]==r and k[2]==0 and v/total['t']>(2e8 if r=='F' else 5e7)))
    out=p.stdout.read(); p.wait()
    tr=[(float(w)-began,Counter(json.loads(j))) for l in logs for w,j in re.findall(r'TRACE (\S+) (\{.*\})',l.read_text())]
    def over(a,b): return sum((c for t,c in tr if a<=t<b),Counter())
    c=over(t0,t1)
    print(*(f"{k[1:]}={v/c['n']/1e3:.1f}" if k[0]=='_' else f"{k}{100*v/c['n']:.0f}" if k[0]=='%' else f"{k}/ms={1e3*v/c['t']:.3g}" for k,v in sorted(c.items()) if k!='t'))
    print('s:steps,shed,took%,idle%,wait,wmax',*(f"{a}:{1e3*c['steps']/c['t']:.0f},{1e3*(c['shed']+c['shedc'])/c['t']:.1f},{100*c['took']/c['t']:.0f},{100*c['idle']/c['t']:.0f},{c['_wait']/c['n']/1e3:.0f},{c['_wmax']/c['n']/1e3:.0f}" for step in [5 if name=='w' else 3] for a in range({'c':19,'w':25,'f':10}[name],dur-1,step) if (c:=over(a,a+step))['n']))
    print(*(f'{k} {n}' for k,n in json.loads(out)['refusals'].items() if n>500))
    o=subprocess.run([root/'scripts/drill-figures'],input=out,text=True,capture_output=True).stdout
    print(re.sub(r'_ms|_to_credit|(accepted|orders_per_s|seizures|memory_mb|drain_max_ms|outage_max_ms)=\S+ ','',o).strip())
