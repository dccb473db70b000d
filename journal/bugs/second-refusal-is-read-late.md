# The second of two refused names served after its refusal was read

**Found by** a model-run tester of the fixes to FIX names, on real processes.

**How it showed.** Two replacements were refused close together, and the engine answered every TestRequest that followed them. A request that used the second name still raised its order from 100 to 500.

**Cause.** `ReadProbe` had one TestRequest out at a time, so the second refusal's was sent only once the first was answered. An engine could not tell that from the checkpoint's, which came in between.
With over 1,000 refusals unread, the oldest name never lapsed at all.

**Fix.** Each refusal has a TestRequest of its own, right behind it. Past 1,000, the oldest name lapses at once. **Cost:** one more small message each way for a refusal in a burst.

**Test.** `ReusedNameTest.eachOfTwoRefusalsCountsAsReadByTheTestRequestBehindIt`, and the one after it. The tester's script passed after the fix.
