# One time budget for a thread's large jobs

## The problem
A shard's thread has jobs that visit many orders: expiries, reviews of resting orders, lists, streams that catch up, and a standby's start.
Each family had a bound of its own, in steps: 250 a millisecond, 16 a turn, 500 a turn. Steps differ in cost a hundredfold, and the bounds
added up. Netty's own limit on tasks does not help, since it reads its clock only after every 64 of them.

## Options
1. **Smaller counts for each family.** Still no bound in time, and a new job needs a new guess.
2. **One budget in time, with a turn for each job.** Built first. It failed in a real run with 30,000 resting orders on an overloaded leader.
   Each of 3,000 contracts had a job, so the one job for streams and the one for expiries got a step in 3,000. Traders on the leader's router
   heard of their orders' ends up to 15 s late, and 27 children filled after their expiry.
3. **The same, with a turn for each kind of job.** Chosen. A kind is the class of the step, which is its place in the code, so no caller has
   to name one or can forget to.

The jobs get half of each millisecond. An order crosses the thread several times, and jobs that took all spare time would add a slice to each
crossing. A small job runs at once and sets no timer, so a quiet desk pays nothing. The bound of 250 steps stays, because in the simulator
work takes no time and nothing would ever be sliced there.
