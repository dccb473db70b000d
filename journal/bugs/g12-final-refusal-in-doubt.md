# A final refusal was shown as a doubt, and a doubt as a refusal

**Found by** model-run testers of the clients and the docs.

**How it showed.** `buy` added "may have been saved" to a 410. By reading, `requote` showed a refusal that followed a lost attempt as final, and `amend` in doubt gave no id to repeat with.

**Cause.** The check for doubt came before the check for 410. A batch answers 200, which ended the doubt for all its items.

**Fix.** A 410, or an order's 409, ends the doubt, since the leader recognises a repeat first. `requote` keeps the doubt for each item. Both it and `amend` take `--id`, and name it when in doubt.
A change of the desk that some shards have is reported as that, once each router has been tried.

**Cost.** None.

**Test.** `CommandOutcomeTest`. The staged case froze the first router, which a command now passes in time to enter its order. A copy holds only the submit, in a proxy, and wants the same words.
