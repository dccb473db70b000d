# Two requests that never got their answer

**A client that closed its sending side** was taken to have gone. A router cannot tell it from one that has given up, and dropping the work of those keeps an overload from feeding itself.
So such a client is now served, and counts as gone once a request has waited a second for its answer to begin. See `PipeliningTest`.

**A repeat of an expired order with no `enterBy`** got 400 for ever, though the manual says to repeat until a 2xx or a 410. It has [a note of its own](expired-submit-repeated-for-ever.md).
The first version moved the log's clock to the expiry, as `enterBy` does. It was dropped on reading: an expiry can be hours ahead, so a majority of fast clocks would have carried the log's clock there,
and every `enterBy` would have been refused until then.
