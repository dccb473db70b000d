# Unknown means lost

## The problem

After a restore, some forgotten orders have no name: those at a waived venue, and all but a shard's newest 250,000. A submit with a `Crossvenue-Decided` from after the loss counted as new, unless it was marked as a possible repeat.
So the client that had read least was trusted most. One that dates each attempt afresh filled 200 of an order for 100.

Streams had the same default. A start with no witness counted as harmless unless a venue or a long outage said otherwise.

## Options for repeats

| Option | Why not, or why |
|---|---|
| Keep the older names in a Bloom filter (built, never released) | It took 8 MiB in each snapshot, refused 1 new id in 21 once it held ten million, and did nothing for a waived venue. |
| Refuse every submit while there is doubt | A waiver would then open nothing. |
| Let `Crossvenue-May-Repeat: false` alone admit a submit | A retry loop or a proxy that sends the same bytes again, across the restore, would trade twice. |
| **Require `false`, and a date from after the loss** | The same bytes keep their date, so only a client that makes a new false statement can trade twice. |

FIX needed no change. There a repeat must carry PossDupFlag or PossResend, so their absence is already the statement.

## Options for streams

| Option | Why not, or why |
|---|---|
| Wait for `admin reopen` after every start with no witness | It would also stop revoked keys from trading. But a short power cut would need an operator, and so would each reboot of a lone router. |
| Have the reader say what it has had confirmed | It is exact, but is a new part of the API, and a drop copy cannot say. |
| **Tell every stream of a gap, and raise an alert about keys** | It is what FIX sessions were already told, so the two kinds of reader became one. |

## What it costs

A power cut gives each stream one needless gap. During a doubt, a client that sends no `Crossvenue-May-Repeat: false` cannot trade.
