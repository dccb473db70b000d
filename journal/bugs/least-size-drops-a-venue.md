# A venue whose part was under its least size was left out altogether

**Found by** a model-run tester of routing, by reading.

**How it showed.** With 97 of 100 on one venue, and the next cheapest taking nothing under 5, the last 3 went to any dearer venue, or were not filled. 95 and 5 was better. Seen in a test of the planner, and not on real processes.

**Cause.** The split dropped such a venue, and never tried giving it more.

**Fix.** It tries both, and keeps the better. With six venues that is at most 64 splits, and one where no part is too small.

**Cost.** None measured.

**Test.** `LeastSizeTest`, against trying every split.
