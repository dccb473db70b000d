# Closes and the net position

## The problem
A close was capped by each venue's part, and [took a flat trader short](bugs/close-passes-the-net-position.md). Capping its own children by the net position is not enough.
A close rests on alder for the whole position, and an ordinary sale goes to birch. Whichever fills last passes flat, and that may be the close.

## Options
Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| An ordinary order on another venue | It waits until the close's child has ended, as it already did on the same venue. The ledger checks that. | Send it, and withdraw the close's child beside it. That is a race, so the promise would hold only mostly. |
| That child's venue does not answer | Other venues get only what the net position has beyond the child. | Let the order go after a second, as before. The child can then fill from flat. |
| Where the planner applies the net | Once, to the size that it plans | To each venue's cap. The caps could then add up to more than the net, and a resting close would never move to a better venue, since its own child uses up the net. |
| A stop beside an ordinary order | What rests gives way to the stop, and the stop gives way to what takes. | The stop always goes first. One that rests above a fallen market would then keep its trader from selling. |

## What it costs
- A trader whose close rests at a silent venue cannot sell that size elsewhere until the venue answers. The size counts as sold meanwhile, as every unanswered child's does.
- A triggered stop waits in the same way for its trader's ordinary offer at a silent venue. A model-run tester showed one that missed a bid of 0.44 for that, where the old code sold at once. Ignoring the offer after a second was the other choice, and we declined it: the offer may have filled, and the stop would then open a short.
- An ordinary order that needs a resting close's size waits one cancel's round trip, on any venue.
- A program that closes opposite parts must name the venue.
- Orders in positions that have no close pay nothing.

## What the campaign found
- Seeds 16 and 88 reached `INTENT_REFUSED`. A close's size was worked out before earlier closes had their turn, so it is now capped again for each plan.
- Seed 509 was a false alarm of the audit's new bound. The net position was 0.9, and an operator had made the listing's step a whole contract. The audit already counted a venue's part in whole contracts for that reason, and now counts the net position so too.

## A wrong first guess
The net cap alone would have made a stop worse off. Its trader's ordinary offer on another venue had not counted against it before, and now would have [ended it](bugs/stop-dies-beside-an-offer.md). So both were fixed together.
