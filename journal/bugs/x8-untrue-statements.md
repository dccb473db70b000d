# The console said untrue things

**Found by** a model-run tester of the console.

| How it showed | Cause | Fix |
|---|---|---|
| A venue with 1,000 "had 150 within the limit". | The figure is cut to the order's size. | It says what the venue could fill. |
| 1,990 of a close of 50 "would rest". | The preview ignored the position. | It reads the position. |
| Cancel all said 3, and cancelled 4. | It counted once. | It follows the stream. |
| A bust left Alerts unannounced. | New prices pushed it out. | Those are a kind of their own, and the panel says when it is cut. |
| A long that cost $96 ranked first, as $900. | With no mark, exposure is a dollar a contract. | That shows as "At most", and rows with no mark come last. The API's figure is as promised. |
| A disconnected venue "reports none", and a rejecting one turned green. | A new leader knows neither. | It shows as disconnected, or as having rejected until it takes a child. |
| A demotion was called a revocation. | Calls under way gave 401 for both. | A lost role gets 403. |
| An overtaken kill "may or may not have been saved". | The repeat's refusal was dropped. | It says that it was overtaken. |

**Cost.** The venues' cash now also polls health, and a close's preview polls the position.

**Test.** `TrueWordsTest`, `NewLeaderTest` and `HeldChangeTest`, in Chromium. A browser seldom meets the demotion's race, so `RevokedKeyTest.aDemotionDuringACallIsNotCalledARevocation` forces it.

**Another way in.** A model-run tester of the clients opened the page while a shard was down, and Cancel all said that there were 0 open orders. It now gives no count while the list is stale. `ShardDownTest` has the case.
