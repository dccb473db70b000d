# Customers meet at the venue

## The problem

Tried as a broker would, one customer sold at 0.44 while another bid 0.514. Every child of the desk was a colleague to every other, so the bid was never on offer.
A venue would have cancelled the match anyway, since no child named its account.

## Options

Only the chosen design was built, so the others have no measurements.

| Design | Why not, or why |
|---|---|
| Match in house | Fills come only from venues. |
| Keep customers' children in `OwnBook`, and add their size back for other customers | About a dozen readers of free size would each need to know who asks: offers, the crowd's queue, moves, explanations and wake-ups. A trade between two customers would also hide its size twice, as taken and as left. |
| Keep them out of `OwnBook`, and stop a trader's or the same customer's order short of them | One customer's bid would hide a whole venue from the desk's traders. |
| **Keep them out, and lend a plan the ones that its order must not trade with** | Other customers see plain liquidity, with no new code. The rest get the rules for colleagues, stepping aside included. |

`CustomerOrders` holds the children, and `Strangers` lends them for the length of one plan. A customer is lent only its own.
A trader is lent those within its limit, up to the depth that its size can reach, and one more to bar the way. A contract with no such child costs a plan one test for null.

## Rules that followed

- **Two orders may cross only if they are different customers' and both rest where accounts are told apart.** A first thought was that one such venue should do. The rule would then not be symmetric, and the older order would be recalled when the newer one rested.
- **A customer rests on such a venue if it can.** Otherwise nobody could meet it.
- **The router believes the venue's Logon too.** If the terms say `account` and the Logon does not, customers are colleagues again. They would otherwise run into the venue's own rule until their cap on children.
- **Stops still go by other firms' prices,** so no customer can trigger or hold back its own stop.
- **Kalshi does not claim it.** Its description of `self_trade_prevention_type` stops a trade against another order of the same user. We found nothing there that lets subaccounts trade with each other. It has subtraders for futures commission merchants, each of which must be registered first, and the adapter does not use them.

## What it gains

This is one pair of simulated runs of `campaign.yaml` for 60 s, with seed 723001 and 12 accounts.

| `selfTradeScope` of all venues | `desk` | `account` |
|---|--:|--:|
| Trades between customers | 0 | 321 |
| Filled, of `ioc` size and of resting size | 91.6% and 74.3% | 92.8% and 81.7% |
| Surplus for each `ioc` contract, in cents | 2.337 | 2.465 |
| Children for each order | 2.09 | 1.97 |

## What it costs

A lent child has no known place in its queue. So a trader that wants other firms' size at the very price of a customer's child asks that child aside, even if the size is ahead of it.

## A wrong guess

The first version looked a book up twice as a child was proposed. The second look-up dropped a bound on other firms' size that the first had just noted, and `SharedLevelTest` failed.

## Checks

The audit has `self-trade` and `wrong-account`, and `BrokerChecksTest` shows that each can fail. Its check of the best price no longer excuses size behind another customer's child at such a venue.
Seeds 720001 to 720060 were clean, each with 18 accounts and two such venues. So were 722001 to 722150, with 12 accounts and orders in dollars.
