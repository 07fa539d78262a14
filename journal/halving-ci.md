# Halving CI

`.ci/run` took 2,448 s at `a54a5ae5` on 32 cores, and the aim is 900 s in a fresh clone. It compiled everything, and then ran six lanes that each went through their work in turn.

## What changed

- `make` orders 18 lanes, and each starts when what it needs is ready.
- Rust's tests run under nextest, longest first. Clusters get a slot for every three cores, where they had one for every eight. Plain `cargo test` has those slots too.
- Python's tests run on four clusters at once, by file. Planted bugs run side by side, and the longest drills go first.
- One earlier release is built in place of two, from the libraries that the tests were built with.

## What failed

| Tried | Result |
| --- | --- |
| Compilers and replays both at idle priority | The replays start a thread for each core, about 500 in all, so the release was still not built after 12 minutes |
| Every lane of clusters on all 32 cores | A replica starts 82 threads there. 310 replicas and some other work passed the kernel's 32,768 ids, and replicas aborted. Each lane now has a share of the cores |
| Clusters starting beside compilers at niceness 10 | Both suffered. The release took 892 s, against 154 s on a less busy machine, and a Python test missed a deadline of 3 s. So clusters wait for the last compiler again |
| Building the earlier release inside the checkout, with its own `.cargo` | Cargo joined both folders' flags, so it rebuilt every library, and took 659 s |

## What binds

A fresh clone at `f39d0999` took 1,735 s on a machine with other work, while clusters still started beside the compilers. With them waiting, one at `6e01fefa` took 1647 s, also beside other builds. It is processor time, and no longer waiting. The machine stays about 90% busy once the clusters start.

- A test build takes about 70 processor-minutes. The release, the planted copy and the earlier release each compile most of the workspace again, and it now has a third frozen venue.
- The corpus's replays with a restart after each block are the longest tests. Half of their time is in the kernel, starting threads for each load.
- About 250 idle replicas of Python's clusters take over ten cores, since each worker keeps a cluster for the whole run beside its file's own.

Next to try: starting a pool's threads only when they are needed, reusing threads between loads, and one cluster at a time for each Python worker.
