/**
 * Decides what one order does next: take size, rest, fetch a child back, wait or stop. It reads the books through
 * {@code liquidity}, acts only by proposing commands, and keeps the desk's bids from reaching its own offers.
 *
 * <p>{@code docs/routing.md} explains routing to traders. The rest of this comment gives the exact rules.
 *
 * <h2>Taking</h2>
 *
 * <p>Size is free unless it is claimed or is the desk's own. A venue whose part of a split is under its least size gets
 * that size or nothing, whichever is better. What is left of an order goes only where it fits the venue's step of size.
 * If no venue takes its fraction, the whole contracts go on without it. An offer between two ticks is reached from the
 * next tick.
 *
 * <p>A child has the price of its dearest level. So a last fraction or a fee's rounding takes it to a dearer level only
 * if that saves more than the whole child could lose there. On a far venue, its price also reaches the levels behind that
 * which are cheaper than anything left elsewhere, so that a miss needs no second trip.
 *
 * <p>The limit must hold for the smallest fill, at the child's price and at any better one, on or off the tick. Where
 * only a smaller child keeps the limit, that child is a bite, and a quote shows only the first. An order takes at most
 * eight bites of a level. Those of under 16 contracts are crumbs, and an order has one round of them. An amendment or
 * a new leader begins these counts again, and a child that is rejected or lost does not count.
 *
 * <p>When no free size is left, an {@code ioc} order routes what its children give back, and waits for the size that it
 * took to return. If it can expect to win as much as six of the desk's usual orders, it waits 500 ms, or ten round
 * trips if they take longer. Twice the win is worth four times the wait, but it gives up once it has sent no child
 * for those 500 ms or ten trips, or none of its venues can trade. The leader learns from earlier orders what
 * they are worth, and how quickly size comes back. However little it can win, an order lasts for one round trip of its
 * slower venues if it finds all the size claimed, or if the desk took size within its limit in the 500 ms before it
 * came. While a far venue has yet to answer, any order takes what comes back on nearer ones.
 *
 * <p>An order that goes on anyway holds a refill of under a fifth of what it lacks, until a few round trips after its last
 * child to that venue, or 50 ms. One child then takes several pieces.
 *
 * <p>An {@code ioc} order leaves a venue alone after three rejected or lost children in a row. Such children do not
 * count against an order's cap on children. A {@code deadline} venue gets three more tries if the children missed their
 * deadlines, since the router chose those. A deadline allows for a commit and a trip. Each allowance doubles when it
 * proves too short, and covers the whole delay if that happens twice in a row. It comes down after eight quick
 * children, since a lost child holds its size until its deadline.
 *
 * <p>A feed can show an offer that nobody can trade with. An order that goes back to a price and finds nothing again
 * takes the next best. It leaves that price out until a second after its last miss.
 *
 * <p>From 256 children on, and at every 32nd amendment, an order drops all but the last 32 children that ended
 * unfilled. It keeps those that filled something, as far as memory allows.
 *
 * <h2>Resting</h2>
 *
 * <p>A remainder rests where it stands furthest ahead of the best price on its side. Where it would stand behind that
 * price, a venue counts a cent worse for each second, after the first, that cancelling all its children would take.
 *
 * <p>A resting child is cancelled if it breaks its order's terms, or to do better: for example, to take free size of at
 * least a twentieth of its own. It rests again once less than that is left. After eight moves in a contract, smaller
 * size than half of a child's own waits for the next round, which comes four times a second.
 *
 * <p>Children that are too small for a venue move together, with the order's free size. Meanwhile the order holds what
 * it will take, for two round trips and 100 ms, or at most a second. An earlier order may still take that size, unless
 * it too rests or waits under {@code workForMs}, with a more timid limit. An order holds nothing for a child whose cancel
 * was refused, and no more than the least that the feed has shown at the child's price since its last report.
 *
 * <p>Before an order takes, older orders that rest or wait under {@code workForMs} are offered that size, boldest
 * first. The newer order goes ahead once eight of them have passed it over, once 512 orders have been looked at,
 * or while 256 of the shard's orders are already moving.
 *
 * <p>While a venue's feed is broken, a {@code postOnly} order stays short of that venue's last price. If the router has
 * not seen its book since starting, the order only joins the best price on its own side. Switching the venue off lifts
 * both.
 *
 * <h2>Waiting</h2>
 *
 * <p>A share of an order waits for cheaper size in these cases:
 *
 * <ul>
 *   <li>A child has claimed the size, and the feed has told of that level since the child could have arrived, so it may
 *       show that trade already. The share waits up to 2 s, until that child is answered or the feed has passed its
 *       arrival. A late acknowledgement therefore holds nobody up.
 *   <li>A child has claimed the size, and may have overtaken the order's own child or found better size on its way. The
 *       share waits in the same way.
 *   <li>The size may be the desk's own. The share waits up to 2 s for the feed to show that the desk's child has come
 *       or gone. If the feed has passed that child's expiry, shows less than the desk has there, or has fallen by more
 *       than the size ahead of it, the venue is asked.
 *   <li>The venue's feed has just broken. The share waits up to 2 s from its last word, until it sends a new book or
 *       the other venues' prices move. If the venue's order session has spoken since that word, and nothing has gone
 *       unanswered for a round trip, the share sends a child for the last book's free size instead.
 *   <li>The venue is out of messages. The share waits until it can take a child, for as long as the order's time
 *       allows. No later order takes from that venue first.
 *   <li>The venue is logging on. The share waits up to 2.5 s under a new leader. After a lost session it waits up to 2
 *       s, while the order has over 2 s more to wait.
 *   <li>The venue has ignored 20 messages for 100 ms. The share waits until it answers, or has been silent for 5 s.
 * </ul>
 *
 * <p>A share keeps what it will take from later orders, but not from earlier ones. If that size goes, it chooses again
 * before any later order takes. An {@code ioc} order stops waiting 500 ms before its time is up, and a {@code gtd}
 * order 2 s before its expiry, but neither before half of its time has gone. It then takes the best that there is. A
 * wait for something that may never come ends sooner, by the time that the other venues would need for all the orders
 * that wait: a round trip, and their share of the message limit. An order doubts only the children that were out when
 * it began to wait, and then sends a child to find out. It stops waiting once the market has moved so far that as much
 * again would leave it nothing. It takes a nearer venue's price before that of a far one where it has missed or the
 * price has moved, if the answer could come too late for another round, or if it has missed on a far venue while the
 * market moved away.
 *
 * <p>No more orders wait for a venue than its configured message limit can serve in their time, oldest first. The
 * others take the next best price at once. A shard counts on its own part of that limit and on what the others are
 * passing to it. Further orders wait only while its own part of the other venues' limits could still serve them.
 * An {@code ioc} order that has nothing else to take goes on waiting, however
 * long the queue is, and also for size that another order's waiting share may yet give up. Without {@code workForMs},
 * it ends 100 ms before its time is up.
 *
 * <p>A quote counts the size on a venue that the order would wait for, and leaves out the size that is in doubt.
 *
 * <h2>Crowds of takers</h2>
 *
 * <p>An {@code ioc} order with no {@code workForMs} above 0 is in a crowd while eight others wait on its side. It then
 * doubts size only while a feed has just broken, and waits for size that others hold only while a venue is not ready.
 * Its wait for a refill is ended by free size or by its alarm, and is skipped if it would last a millisecond or less.
 *
 * <p>Such an order needs no plan if every venue is ready, and none has free size within its limit, net of the usual fee. It is
 * still planned if it waits for anything but a refill. A quote is always planned.
 *
 * <h2>Paying for speed</h2>
 *
 * <p>A venue is slow if its recent round trips take 25 ms longer than twice those of the quickest venue with an offer.
 * With no recent trip, its lists, its last trip and its logon stand in. If they leave a doubt, it is neither paid for
 * nor given up.
 * Size behind a colleague needs two trips. An order that pays for speed still waits for size that no other venue has,
 * but its price comes off the worth of each contract that has yet to come back. {@code paidForSpeed} goes by the prices
 * that the books showed when each child was planned.
 *
 * <h2>Colleagues</h2>
 *
 * <p>A colleague's resting child hides only the size behind it. Size that was at its price first is taken as usual, on
 * a venue with a rule against self-trades. Should that size go just before the taker arrives, the rule keeps the two
 * from trading.
 *
 * <p>While a child steps aside, the taker takes what is in front of it. The child's loss counts as 2 cents, plus a
 * tenth of a cent for each contract that goes behind another firm's that it was ahead of. A remainder that is too small
 * to rest again counts $1 for each contract. It then stays open as {@code below-min-size}, and may still take.
 *
 * <p>More than 20 children at once are a crowd, and a shard can afford to move 250 of a crowd's children a second. For
 * each second by which it is ahead of that rate, the 2 cents for such a child doubles.
 *
 * <p>A taker passes a child that has gone unacknowledged for a second, if its venue does not find it or shows less than
 * its size at its price. It also passes a child that has gone unanswered as long, if the level has fallen by its size.
 * Should that child still arrive, the venue's own rule keeps the two from trading. On a venue with no
 * such rule, the size behind that child stays hidden until an operator settles it.
 *
 * <p>Any number of children step aside, if their venue's message limit lets the cancels through within the taker's
 * time. Near its end, that is half of what it has left. The taker waits up to 2 s longer than that should take, and the
 * resting order up to 250 ms.
 *
 * <p>Neither these moves nor amendments count against the cap on children. A child rests for half a second before it
 * moves nearer its limit by itself, and for up to 5 s if its order has had many children.
 */
package io.crossvenue.core.lead.routing;
