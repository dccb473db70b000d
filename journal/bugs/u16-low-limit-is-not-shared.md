# Eight shards shared nothing of ten messages a second

**Found by** a model-run tester of routing.

**How it showed.** The only busy shard sent 8 to 19 children in the time of 100 messages, while 55 to 70 routine queries went to the venue.

**Cause.** A shard keeps one message for itself, and under so low a limit its bucket held no more. Routine queries then spent what it could not pass on.

**Fix.** Each step gives the children in the time of 100 messages, in `LowMessageLimitTest`.

| Step | Children |
|---|--:|
| A bucket holds one message and 150 ms of its rate. A shard asks whenever it lacks a message, and routine queries yield to a shard that is short. | 34 |
| Routine queries yield to their own shard's children too | 34 |
| Standing orders go on trying between rounds while their venue is out of messages. One failed try used to leave them idle for 250 ms. | 78 |

Letting lists wait twice as long gained nothing, and was dropped: most of the queries were the busy shard's own.

**Cost.** While any shard is short, routine lists go only when their patience ends, and quiet children are not asked about in turn.

**Test.** `LowMessageLimitTest`.
