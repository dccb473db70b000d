# An unused amendment id was refused as old

**How it showed.** A quoter's ClOrdIDs were its start time followed by a counter, all in digits. After 1,100 replacements it restarted, and its new ids were refused as those of old amendments.

**Cause.** An order kept one range for each prefix, from the lowest number to the highest. `17994000001` to `17994000001100` covers every id of the next start.

| Option | Why not, or why |
|---|---|
| Put the number's length in the range's key, and nothing else | It mends this quoter, but any skipped number of the same length is still refused. |
| Hash every id | It is exact, but a counter would stop working after 100,000 amendments, and its order would carry 800 KB. |
| Exact ranges for consecutive numbers, and hashes for the rest | It is exact, but an engine with one counter for all its orders leaves gaps in each, and would meet the same bound. |
| **The same, and ranges may span gaps once the order holds 10,000 hashes** | Chosen. |

**What stays.** No bounded memory can hold an endless set with gaps exactly. So after 10,000 irregular ids on one order, a number that a rising counter skips counts as used, if it has the same prefix and length.
The only alternatives at that point are to refuse every amendment, or to take a repeat as new. Ranges that 0.4.0 stored keep their meaning, and `SpentIdsReplay` replays its logs.

**Tests.** `SpentIdsTest.idsOfAStartTimeAndACounterAreTakenAfterARestart` and `TrimmedTest`.
