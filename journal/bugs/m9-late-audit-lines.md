# M9: the audit trail lost more than its last second

**Found by** model-run fault tests of 0.6.0. Power cuts lost up to 1.9 s of lines, and one trader's refused bodies delayed another's lines by 3 to 8 s.

**Causes.** The writer synced at every 20th turn, however long the turns took. And it searched each body to the end for keys, which took two seconds for one word of 60 KB. The desk has only a chosen key's hash, so the search hashes every part of every word.

**Fix.** It syncs every 200 ms by the clock, also within a turn. A word that needs over a million hashes is hidden unsearched. From 300 ms into a turn, a text gets only 4,000 hashes and five for each character, and its other long words are hidden. That allowance is a count, so ordinary requests stay whole on any machine. The shortening at a stop guarded the same cause, and is deleted.

| Not chosen | Why |
|---|---|
| One smaller limit for each text | The longest valid batches need millions of hashes, and would be hidden on an idle router. Many bodies just under the limit would still delay the lines. |
| Shorten the entries that have waited | One body alone could take two seconds, and FIX messages have no short form. |
| A second thread for costly bodies | Their own lines would still be late. Writing a short line first would count a request twice for programs that read the trail. |

**A leak that it opened.** A new key is known only by its field's name, and that name was looked for after the long words had been hidden. In a body that did not pass for JSON, a long word could take the name with it and leave the key. Every search now reads the text as it came (`KeyScrubberTest.aNewKeyIsHiddenEvenIfItsFieldsNameIs`).

**Cost.** Five syncs a second in place of one. A valid batch of very long, escaped ids can now lose some of them in the trail. Five hashes for each character still let a trader who sends about a megabyte a second delay its own lines, by arithmetic. The senders' turns keep that from the others.

**Tests.** `AuditFilesTest.itSyncsByTheClockEvenInTheMiddleOfALongTurn` and `aTurnThatRunsOutOfTimeSearchesNoMoreCostlyTextsAndWritesEveryLine`, and `KeyScrubberTest.aLateSearchKeepsOrdinaryRequestsWholeAndStillLetsNoKeyThrough`.
