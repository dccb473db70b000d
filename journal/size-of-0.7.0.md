# The size of 0.7.0

The aim was for the routers' source to end smaller than 0.6.0's, apart from the three new capabilities. **It grew instead.**

These are lines of Java under `src/main`, with blanks and comments, in the modules that a router loads: `api`, `config`, `core`, `fix`, `platform`, `replication`, `router`, `server`, `venue-api`, `venue-fix` and `venue-kalshi`.

| | Lines |
|---|--:|
| 0.6.0 (`4ab8474e`) | 122,124 |
| `77e7df2c` | 137,860 |
| New files for brokers and orders in dollars | 2,563 |
| New files for icebergs, slices, stops and the loss limit | 1,794 |
| New files for growth | 924 |
| The rest of the growth | 10,455 |

The new files were sorted by their names, so those rows are model-labelled. What the capabilities added to older files is in the last row, and was not counted apart.

Twenty-two files of 2,450 lines were deleted. The blunter rules removed the guessing at pulls and the merging of desks, but a pick then needed code to put positions back, and the wait to reopen needed code of its own.
The wire thread, the cheaper planner and the quicker takeovers only added code. Of the five routing mechanisms that were doubted, [none was deleted](peak-near-its-limit.md#what-could-go).
