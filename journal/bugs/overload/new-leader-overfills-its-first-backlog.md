# A leader's first backlog overfilled its window

**Found by** `one_accounts_many_claims_expire_on_a_share`, in the simulator's tests of overload. A quiet trader waited 55 ms, against a bound of 50.

**Cause.** A leader that has seen few messages takes each for 4 µs, and these took 10. A block corrected only a quarter of that error, so it cut 69 ms of work in 57 ms.

**Fix.** The first guess counts as 64 steps, so one large block corrects a guess that is too low. The longest wait fell to 41 ms.

**What failed on the way.** Correcting a high guess as quickly let a search for breaches swell the allowance for seizures.
