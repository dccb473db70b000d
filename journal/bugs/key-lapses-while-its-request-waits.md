# A revoked key's request went on after it had waited

**Found by** a model-run tester of 0.7.0, on real processes.

**How it showed.** A follower stood still while a key was revoked. The key's next request to that router turned the desk's kill switch on, or entered an order in a contract that had just been listed. The kill also got through once with no fault at all.

**Cause.** A leader refuses a call only for a revocation that the calling front had not heard of. The front stamped each call with its desk of that moment. A request that waited, for a listing or for shard 0's answer, heard of the revocation meanwhile. Its next call then carried a desk that the leader had no quarrel with, and nobody looked at the key again.

**Fix.** A request takes a `KeyCheck` when it reaches the front: its trader's keys and role, as the desk had them. `ShardDispatch` takes that in place of a name, so no call can be made without one, and refuses the call if a key or the role has gone since.
The front thus answers for what it has heard, and the leader for the rest. The slices of a large change had a check of their own, which is gone.
A FIX session's searches and repeats can outlast the session, so `LogonEpoch` checks the Logon's key before each of its calls.

**Why the old version is not sent.** The first design stamped every call with the version in which the key was checked. But a call that waited for a listing is routed by the newer desk, and the front would need a second version on the wire to say so. Comparing the trader in the front is as strict, and leaves the protocol alone.

**Cost.** One lookup and one small object for each request. A waiting request gets 503 if another key of the same trader is revoked meanwhile, as it already did from a leader.

**Test.** `KeyOfAWaitingRequestTest` has ten kinds of request. All ten fail without the fix.
