# The cluster's file bounds the shards

## The problem

Only the placement says that an added shard exists, and a backup or a stopped router has an old placement. Model-run testers showed four wrong answers that came of this:
a repeat that filled 200 of an order for 100, a pull that missed a child, a 404 for a live order, and a 400 for a good cursor.

The start's search tried to make up for it by logging on as each of eight possible shards. Every cluster paid for that, though most never grow. So the search had to end at venues that take no such logon, and each way of ending it was a guess.

| Attempt | What broke it |
|---|---|
| Ask about the next three, and go on while they have children | A shard behind three idle ones |
| Spare a first start | A restore of `init`'s folders |
| Take a round of refusals for "no such shard" | A venue that was slow to free a session |
| Take two rounds for that | A venue with no session to spare |
| Lend shard 0's session, and trust the venue's `sessions` (never released) | It needed special cases in the turns at a venue and in the choice of a leader, a waiver still ended it for good, and pulls, ids and cursors gained nothing. |

## The decision

The file has `maxShards`, which is `shards` by default. No restore of data rolls it back. The search, pulls and cursors go by it.
A cluster that never grows makes no trial logon, so a refusal need no longer be explained away. It leaves the venue unchecked, even after a waiver, and the search is repeated at least every 30 s.

| Question | Options | Choice |
|---|---|---|
| Whose file must have room for `add-shard`? | The asked router's, or every router's | Every router's. With only one, a router that was down during the edit has both an old file and an old placement, and its pull is as blind as before. Routers state their number when they link. |
| And a router that is down? | Refuse, or trust its last word | Its last word, if this process has heard one. To refuse always would forbid growth during any repair. |
| A file below the stored placement | Warn, or refuse to start | Refuse, and name the number. A warning would leave an upgraded cluster less safe than on 0.7.0, which searched eight shards. |
| A file that was restored with the data | Trust it, or take the highest of all routers' | The highest, which costs nothing. If every file is old, nothing can tell. |
| An id of a shard that is not placed | 404 above `maxShards`, or ask shard 0 about any | Ask about any. It is one read, and needs no number to be right. |
| When may shard 0 cancel another shard's children? | As soon as a probe sees one, or only while that shard has yet to begin | Only then, and after 5 s. A leader with an old placement may probe a shard that is trading elsewhere. |
| In what order does a pull log on? | All at once, or the placed shards first | The placed first, at each venue. Shards that may not exist would take their sessions and their share of the message limit. |

## What it costs

- Growth needs room in the file, and making room takes a restart of each router in turn. A cluster of one router stops for that.
- A file with room that a venue will not honour holds up every start with no witness, until it is corrected or the venue is waived. A pull then fails for the shards that were refused.
