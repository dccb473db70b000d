# The console's record of changes in doubt

## The problem

A model-run tester of 0.6.0 found two faults with one cause: each part of the console kept its own idea of a doubt, and only the ticket's outlived a dialog or a reload.

- With a venue stalled for 22 s, Close said that its order "may still trade". A second Close then said "Nothing traded", also after the first had sold 100.
- With both followers paused for 50 s, an amendment took effect when they resumed. The manual gave it 30 s, and after Back nothing on the page marked it.

The 30 s bound only when a leader may *propose* a change. An entry that is in a log can commit whenever a majority returns, so no clock ends a doubt. Only a leader's answer does.

## The design

`deliver` writes each change to one record in the tab's storage before it leaves, and removes it when its outcome is known. A close stays until its order has ended. Whatever is left shows at the top of every page.

| Kind | How it is settled |
|---|---|
| An order or a close | It is repeated with its id and `enterBy`, which gives the order or a 410. A close's order is then read until it ends. |
| A cancel of one order | It is repeated. |
| An amendment | It is repeated with its first date, once that is 32 s old. No leader would propose it by then, so the repeat only asks. A leader refuses only after what it has proposed has committed, so `held-up` or a 409 is final. |
| Anything else | The user dismisses it, or confirms the same change again. |

A Close sends nothing while an earlier one of that position is in doubt. The first press after it has been settled only tells the outcome, since that may have arrived between the user's look and the press.

## Options that lost

These were weighed by reading, and not built.

- **Repeat every change until it is answered.** A kill or a cancel-all has no age limit, so a laptop that woke the next day would send it.
- **Have Close ask the router for open orders, and keep no record.** That misses a submit that has not committed yet, and an order that ended just before the press. It also leaves no way to close on other venues while one is stalled for hours. Close does mention other open orders in its report, which covers another tab's.
- **Share the record between tabs.** Each router's address has its own storage, so it still would not be whole, and one tab's order would lock another's ticket.
- **Settle an amendment by comparing the order's terms.** Another amendment can give the same terms, and unchanged terms prove nothing.

The ticket's own storage and its *Repeat it* button are gone, since the page now asks by itself.

With both followers paused for 50 s on real processes, the amendment stayed *In doubt* throughout, and read "It was saved" once they had resumed.

## The browser's own repeats

Chromium 156 has the fault that [aiohttp had](bugs/q1-saved-cancel-called-refused.md), and for POST too. A stand-in server closed a kept connection in place of an answer. It got the POST twice, and the page saw only the second answer, a 503. A page can neither count copies nor ask for a new connection.

The first fix called `no-leader` a doubt only if every shard had a leader when the request left, so that an order for a shard that was down would not lock the ticket. That still called a saved change refused after an overload, or when a second shard was down.

Now one rule decides. A leader looks for an earlier copy before it judges a change, so a verdict on the change proves that no copy was saved. Verdicts are a 4xx other than 401, 403 and 429, and the codes `too-fast`, `no-venue` and `awaits-reopen`. Every other answer is about the router or the key, and leaves a doubt. `no-capacity` is among those, since a router's own limits give it too.

The cost is that an order for a shard that is down holds the ticket until the shard returns, or until the user presses *Stop asking*, which shows after 18 s. A kill with no leader now says "not confirmed" in place of "Nothing was killed", and is repeated for those 18 s. Both show the router's cause from the first answer on.

A verdict speaks of what has been saved. If a proxy breaks the connection and yet holds the first copy, that copy can arrive after the verdict, and enters if the limit has been lifted and its 15 s have not passed. Ruling that out would make every ordinary refusal wait for those 15 s.
