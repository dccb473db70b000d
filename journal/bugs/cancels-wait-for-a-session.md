# Cancels wait for a session

**Open.** `FewSessionsTest` has two marked tests, each with four shards.

`SessionTurns.heard` lends a trading shard's session only under a kill. Until then, a shard that is left out cannot send its cancels, including those for expiries.
With three sessions, 11 children are still live 60 s after every order was cancelled. Expiries have no test.

The proposed fix is a `CANCEL` need, driven by `Gateway.cancelAwaitsContact()`. Children that are left to expire need their own check.
Only one shard should lend: today's rule exists because a lender may not get its session back during a change of password.

## A later kill can miss them

With one session, two kills of the desk cancel every child, but the third leaves 11 live after 60 s.
`SessionTurns` never resets its 5 loans and 240 deferrals within a leader's term. With either bound lifted, the third kill works too.
The proposed fix is to count them afresh for each wait.
