/**
 * Checks a run against the promises, and works out its figures. It reads only the run's records. It may use no other
 * package of the project, so that it cannot share a bug with the router.
 *
 * <h2>Violations</h2>
 *
 * <ul>
 *   <li><b>{@code overfill}:</b> An order filled more than its size.
 *   <li><b>{@code amount-exceeded}:</b> An order in dollars spent more than its amount, with fees.
 *   <li><b>{@code duplicate-child}, {@code bad-child-id}:</b> A child reached venues twice, or its id is malformed.
 *   <li><b>{@code limit-broken}, {@code wrong-side-or-contract}:</b> A fill was worse than the limit, net of its fee,
 *       or a child differs from its parent.
 *   <li><b>{@code filled-decreased}, {@code final-changed}, {@code ahead-of-venues}:</b> A report went backwards,
 *       changed a final order's state, size, prices or fees, or showed more than had filled.
 *   <li><b>{@code desk-crossed}:</b> One of the desk's bids rested at or above one of its offers, on any venues. Two
 *       different customers may, if both venues tell accounts apart.
 *   <li><b>{@code wrong-account}, {@code self-trade}:</b> A child did not name its own customer, or two of the desk's children
 *       traded with each other that were not different customers'.
 *   <li><b>{@code final-total}, {@code final-status}, {@code fill-after-final}, {@code open-child}:</b> An order's
 *       size, prices or fees disagree with the venues', or its end came while a child could still trade.
 *   <li><b>{@code fill-after-expiry}:</b> A child filled after its order's {@code expireAt} or {@code workForMs}, with
 *       no excuse.
 *   <li><b>{@code wrong-position}, {@code positions-unread}:</b> At the end, a trader's position, cash or fees differ
 *       from the venues' records, or no router gave them. The answers are in {@code positions.jsonl}.
 *   <li><b>{@code wrong-settlement}:</b> A position's settlements do not add up to what the venues' results pay.
 *   <li><b>{@code closed-past-zero}:</b> A {@code reduceOnly} order closed more than its trader or account held on a venue, or
 *       on all together. An {@code ioc} order for one venue is judged only by that venue. A bust
 *       counts once the router has had a second to act on it, or ten to hear of it.
 *   <li><b>{@code display-exceeded}:</b> More than an order's {@code displaySize} rested at one time.
 *   <li><b>{@code slice-early}:</b> A child or a fill took an order past the slices that could have been due. An order is not
 *       judged once the simulator has left its shard with a wrong clock and no majority of right ones.
 *   <li><b>{@code stop-early}:</b> A stop triggered, although since its submit some venue had always shown another
 *       firm's price that was short of it, or none had shown one that reached it. Only the eight busiest contracts are
 *       judged. A venue counts once its feed has had 100 ms to spare, and 2 s more on real processes. While a lost packet
 *       or a stalled thread holds up a shard's feed, that shard may go by the price that it last saw.
 *   <li><b>{@code price-passed-over}:</b> An {@code ioc} order paid more, or filled less, while a better price stood on
 *       a venue that it never tried.
 *   <li><b>{@code correction-missed}, {@code correction-invented}:</b> A trader had not heard of a correction after 10
 *       s, or heard of one that no venue made.
 *   <li><b>{@code not-final}, {@code late-final}, {@code order-denied}:</b> An acknowledged order never ended or ended
 *       late, with no excuse, or was later unknown to a router.
 *   <li><b>{@code orphan}, {@code refused-yet-saved}:</b> An order exists that no submit explains, or whose submit was
 *       refused.
 *   <li><b>{@code no-outcome}:</b> No attempt of a submit was ever acknowledged or refused.
 *   <li><b>{@code order-untold}:</b> In the simulator, a submit was left in doubt, its order reached a venue, and the trader had not heard of it
 *       after 10 s.
 *   <li><b>{@code key-has-two-orders}, {@code order-has-two-keys}:</b> A repeat made a second order, or two submits got
 *       one id.
 *   <li><b>{@code bad-record}, {@code vacuous}:</b> A line is malformed, or nothing was acknowledged or filled.
 * </ul>
 *
 * <p>If a child was settled by hand, its order may fill after its end. The child must still end, and the order's size,
 * prices and fees after corrections must match the venues'. Prices are compared to a millionth of a dollar for each
 * contract. FIX gives no total of fees after a correction, so those are compared only over HTTP and in the simulator.
 *
 * <h2>Excuses</h2>
 *
 * <p>An order is due to end when its time is up, its trader cancels it, or it has all filled. Time after that, and the
 * time from an expiry to a fill, must be explained by the venues' or the simulator's records. No router's word counts.
 *
 * <ul>
 *   <li>A venue that was cut off, stalled or halted, or that refused messages under a lowered limit, explains that time
 *       and 3 s more, for orders that used it. One that the simulator stalled as it read its clock explains only that time.
 *   <li>A venue that held a child or a cancel after reading it explains that time.
 *   <li>A venue that refused a cancel or kept back a reply explains a second and a round trip. A reply that was kept
 *       back explains only a late end.
 *   <li>A venue that took a fifth of the queries that a shard may send it explains a late end, for a second more.
 *   <li>A {@code none} venue that was asked about a child that it did not have explains a pause, until the child
 *       arrives. If the child's cancel came first, it also explains a fill in the next second and round trip, or while
 *       the venue is short of queries.
 *   <li>In the simulator, the beginning or end of a router's fault explains 3 s, but not 750 ms in which the shard sent
 *       new orders to that venue.
 *   <li>In the simulator, a router's stall as it read its clock explains only its own length, unless an election followed.
 *   <li>In the simulator, a shard with no majority, or with a slow clock and no majority of right ones, explains that
 *       time and 3 s more.
 *   <li>In the simulator, a stall of a leader's wire thread explains its own length, for that shard. For a late fill it
 *       explains at most 1.3 s if a peer could take over, and otherwise 3 s.
 *   <li>In the simulator, a router that was paused or cut off from the venue explains the late arrival, in that time, of
 *       a child that left before the expiry. So does a lost packet on the shard's way there.
 *   <li>In the simulator, lost packets explain a resting child's late fill for as long as they kept its shard from a
 *       majority, or from the venue.
 *   <li>In the simulator, a trader whose router was shut out while no other could be ready explains that time, but only
 *       from when the order was seen in an archive.
 * </ul>
 *
 * <p>A fill that its venue could have been told to refuse has no excuse unless a majority of the clocks has been slow:
 * one at rest where {@code expiry} is kept, or on arrival at a {@code deadline} or {@code exact} venue. Only slow
 * clocks excuse a resting child that got no cancel while its shard sent that venue new orders in three whole seconds.
 *
 * <p>Some time may go unexplained. In the simulator, that is one hop, sync and handoff before a late fill, and 3 s
 * before a late end. On real processes, it is 750 ms in which the shard sent that venue new orders before a late fill,
 * and 10 s in which it acknowledged new orders before a late end.
 *
 * <p>A real machine can stall without any record of it, so there only time in which the shard was seen at work counts.
 *
 * <h2>The best price</h2>
 *
 * <p>Venues record how long each best price stood, for the eight busiest contracts. A price counts against an order if
 * it stood from before the feed's lag until the order's end, and the order left size unfilled or lost 5 cents beyond
 * its {@code payForSpeed}. Each dearer child is judged by the moment at which it left, and this much of the size does
 * not count:
 *
 * <ul>
 *   <li>What another order took, or had a child out for whose claim had not lapsed. A child that never left
 *       counts too, if lost packets held up its commit.
 *   <li>What earlier orders that could take the price had yet to send anywhere, since they may have held it, less any
 *       cheaper size that was surely theirs to hold. An order that ends short must have waited for that size until its
 *       time was up. An order that has been stopped may still hold size while lost packets hold up its shard's commits.
 *   <li>What stood behind one of the desk's orders. All the size that has left the level since that order joined may
 *       have been in front of it.
 *   <li>What the order filled as cheaply after it had waited there for a colleague, a standing claim, a feed or a
 *       silent venue, or after a first round so late that one of its children could no longer enter there. A venue also
 *       counts as silent once 20 of the shard's messages have waited 100 ms for a lost packet.
 * </ul>
 *
 * <p>If the feed to the shard's leader was waiting for a lost packet at the submit, the price must also have stood from
 * the feed's lag before that packet was sent.
 *
 * <p>What the limit on daily loss cut off an order counts as filled at the better price.
 * An order with {@code workForMs: 0} is not judged, and nor is a time near a fault, a kill switch or the venue's
 * message limit. Size that was out with a child until the other venue could no longer be reached counts as filled at
 * that child's price. If the order ended short, no earlier child may have missed there, unless this one was held up. A lost
 * child is out for a round trip on an {@code ordered} venue, and for two and the status lag on a {@code deadline} one.
 * After a vague reject, a child is out until a query could answer. That query may wait for the venue's limit, but only
 * behind first queries about older children. Only the simulator knows all of those, so real runs
 * are not judged. {@code BestSplitTest} compares whole splits with a search of every one.
 */
package io.crossvenue.lab.audit;
