import os,time,threading,ctypes,collections,multiprocessing as mp
libc=ctypes.CDLL(None); libc.sync_file_range.argtypes=[ctypes.c_int,ctypes.c_long,ctypes.c_long,ctypes.c_int]
os.makedirs('d',exist_ok=True); T0=time.time()+4; N=40
mode=lambda: int((time.time()-T0)//4)%2
def saver(i):
    buf=os.urandom(256<<10); q=collections.deque(); n=0; d=os.open('d',0); cpu=[0,0]
    while time.time()<T0+N:
        name=f'd/p{i}-{n}'; n+=1; m=mode(); c=time.thread_time()
        if len(q)>=3:
            if m: os.rename(q.popleft(),name)
            else: os.unlink(q.popleft())
        f=os.open(name,os.O_CREAT|os.O_WRONLY)
        for k in range(48):
            os.pwrite(f,buf,k<<18); libc.sync_file_range(f,k<<18,1<<18,2); time.sleep(.006)
            if k%8==7: os.fdatasync(f)
        os.close(f); os.fsync(d); q.append(name); cpu[m]+=time.thread_time()-c; time.sleep(1-time.time()%1)
    if i==0: print('cpu',cpu)
P=[mp.Process(target=saver,args=(i,)) for i in range(5)]; [p.start() for p in P]
f=os.open('d/log',os.O_CREAT|os.O_WRONLY)
for k in range(4096): os.write(f,bytes(4096))
os.fsync(f); L=[[],[]];k=0
while time.time()<T0+N:
    m=mode();t=time.time(); os.pwrite(f,b'x'*4096,(k%4096)*4096); os.fdatasync(f);k+=1
    if t>T0 and (t-T0)%4>1: L[m].append((time.time()-t)*1e3)
    time.sleep(.001)
[p.join() for p in P]
for m,l in zip(['delete','reuse'],L): l.sort(); print(m,len(l),[round(l[int(len(l)*q)],2) for q in(.5,.9,.99,.999)],round(l[-1],1))
