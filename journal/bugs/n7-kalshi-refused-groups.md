# Order groups that Kalshi refused were asked for without end

**How it showed.** An account had money on only one of four exchange shards. If the others refuse its groups, as they do its orders, an idle router asked for six groups twice a second. That is more than the lowest tier's whole budget for writes.

**Cause.** Every failure was repeated after 500 ms, outside the message limit. No request obeyed `Retry-After`.

**Fix.** A refusal is not repeated, and any other failure five times, at doubling intervals. After that a group is asked for only by a child that needs it, which has been charged for a message that it does not send.
`RestPool` holds back requests of the same method and path until a `Retry-After` has passed, for a minute at most. Holding back the whole host would stop cancels for another request's sake.

**Cost.** The first child on a newly funded exchange shard is rejected, and its order sends another once the group is made.

**Test.** `KalshiRulesTest.groupsThatCannotBeMadeAreThenAskedForOnlyByAChild` and `aRequestIsNotRepeatedBeforeItsRetryAfterAndOthersGoOn`.
