# A late report put off the query for a lost fill

**Fixed.** A simulated `price-run` failed `late-final`: an order showed as working for 4.3 s after its resting child had filled.

The report of the last fill was lost, 24 ms after another had come. The feed raises no suspicion that soon after a report, so only the sweep could find it, once the child had been quiet for 2 s.
But the report of an earlier fill had been held up for seconds. The sweep was idle and never asked, so we infer that this report arrived in between, counted as news of the child, and began the 2 s again.

A report that tells nothing new no longer does that. `IdleOrdersTest` has a case that fails without the fix. The run came from a trial that was never committed, and was not replayed.
