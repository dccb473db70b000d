# Deep streamed books made everybody's go stale

**Found by** a model-run tester of stress.

**How it showed.** Four traders followed 1,996 books at depth 100. A fifth's only book then came every 3.1 to 3.7 s.

**Cause.** The pace of reading counted such a book as three, and the limit of 2,000 counted it as one.

**Fix.** The router's limit weighs books as the pace does. Reading deep books faster was the other way, and would have tripled the work that callers can give one API thread.

**Cost.** A router follows at most 666 books at depth 100. One trader may still follow 500, since that worked before, so two can fill a router.

**Test.** `BookFeedTest`, at five depths. In the staged case the longest gap was 1.81 s.
