# A lost fill waited for a list of the whole book

Orders of `standing-book` ended 13 to 22 s after their last fill, and failed the audit. The venue had lost the fill's report, and its feed gave no sign.
Only a list of all open children then showed the fill, and `ListPace` rests a second for each 800 of those, because reading them takes the shard's thread.

| Option | Verdict |
|---|---|
| List the book more often | The cost grows with what rests. Not tried. |
| Notice a gap in the reports' numbers | Kalshi's `fill` and `user_orders` channels have no numbers, so the simulated venue would have become kinder than a real one. |
| **Ask for the fills since a time** | Chosen. Kalshi and Polymarket US both have that call, and its cost is what has traded. |

`RecentFills` asks once a second while over 200 children rest on the venue. The simulated venue charges each page as a query, answers from its lagging store,
loses and delays pages like other answers, and lists takers' fills too. Each list starts at the time for which the one before held, so a lagging store hides nothing.

`StandingBookTest` rests 8,000 children on one venue, freezes its feed and loses every report of a jump. Without `RecentFills`, seven orders ended late, and the printed ones by 7.9 s.
With it the audit is clean. That test replaces one in `ListPaceTest`, which could only have passed by listing 15,000 children every three seconds.
