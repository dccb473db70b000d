# A leader whose path passed only logons kept the lead

**Found by** a model-run tester of the record.

**How it showed.** The leader's path to one venue dropped full-size packets. Each logon passed, the write with 40 cancels did not, and the session timed out. After 90 s all 40 children filled.

**Cause.** A logon counted as contact, and wiped the replica's record of failures.

**Fix.** After a session that ended with messages unanswered, a new one counts as contact only while it owes no reply, or once it has brought one. The rest is as for a failed logon: 3 s without contact, and 3 s of being outdone.

**Cost.** A venue that takes everyone's logon, answers nobody and drops its sessions now costs a handover to each other replica, as seldom as one that refuses everyone.

**Test.** `OrderPortTest.aLeaderWhosePathPassesOnlyLogonsHandsOver`.
