# A test took a reused process id for a child of `up`

**Found by.** A run of CI on a busy machine.

**How it showed.** Three tests said that 6 to 14 children still ran 90 s after `up` had ended. No such process was found afterwards.

**Cause.** The tests went by ids alone. The machine had 10,000 threads and 32,768 ids, and used them all every 15 s. The failed run did not record what held those ids, so this cause is inferred.

**Fix.** A child counts as running only while its id has the same command line, and a failure prints that line.

**Test.** `Up::end`, in each test of `up`.
