# A leader that was cut from one venue kept the lead

**Found by** model-run testers of the documents and of the record.

**How it showed.** The leader alone lost its path to one venue's order port. A cancel waited for 90 s, and the child then filled.

**Cause.** One logon counted as all: a leader handed over only if it could log on nowhere.

**Fix.** `LogonRecord` keeps each replica's failures by venue, and `VenueContact` ranks replicas by the venues that they hear and have not failed at.
A follower cannot test a logon, since that would displace the leader's. So each replica gets one try, and a failure is held against it for a minute,
then 4, 16, and so on. It is forgotten as soon as a leader gains or loses that venue, since the cause has then changed. With the feed silent as well
the venue is probably down, and the lead moves only for a cancel that waits.

Probing the port by TCP was considered. It says nothing through a proxy, or for an adapter with sockets of its own.

**Cost.** A venue that refuses everyone for over 6 s now costs a handover to each other replica, and another round after about 1, 5 and 21 minutes.
If every replica's path fails and only a follower's heals, the lead gets there at the next round, or by `admin handover`.

**Tests.** `OrderPortTest`.
