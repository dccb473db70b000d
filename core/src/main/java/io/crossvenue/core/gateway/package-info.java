/**
 * One leader's dealings with one venue. {@code Gateway} sends each committed child once, cancels it, and asks about it
 * until it is settled, all within the venue's message limits. It speaks through {@code core.venue}, and never touches
 * the ledger.
 *
 * <p>After a venue rejects a child for want of cash, that side of that listing gets only children of half that cost for a
 * second, or those that a smaller balance covers.
 *
 * <h2>Message limits</h2>
 *
 * <p>Each shard earns an equal part of 97% of a venue's limit, and passes what it does not use to the shards that are
 * short, within about 10 ms. It never passes on the last 30% of its burst of messages.
 *
 * <p>Cancels go first, and have a fifth of the burst to themselves. If they queue, those of orders about to expire
 * lead, and then those nearest the market. Every tenth message may then be a query, so that a lost answer does not wait
 * for the end of a mass cancel. A child whose order expires soon rests only if its cancel will have a message.
 *
 * <p>Urgent queries come next, and then new children. When many children wait for a query, as after a venue has
 * cancelled a whole book, the venue's list settles them a page at a time. Stuck children together get at most a quarter
 * of the queries. On a {@code none} venue, a cancel that may have overtaken its child is repeated with its queries, and
 * no faster than that quarter. That holds after a logon or a failover too, for a child that the venue has already
 * denied.
 *
 * <p>While over a second's queries wait, new children still leave as long as the venue answers them. As many
 * again may go unanswered, and then one for every four queries that the limit allows.
 *
 * <p>Whatever the limit, at most 1,000 cancels and queries leave for a venue in 5 ms, and at most 2,000 of each await
 * an answer. After a logon, queries leave only as fast as their answers prove short, so that unread fills cannot
 * overrun the session.
 */
package io.crossvenue.core.gateway;
