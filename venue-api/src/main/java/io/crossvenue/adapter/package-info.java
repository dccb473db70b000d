/**
 * What you implement to connect a venue. Start at {@code VenueAdapter}, and read {@code docs/real-venues.md} for what
 * an adapter must guarantee. An adapter may use this package, the core's types and {@code platform}.
 *
 * <h2>Units and ids</h2>
 *
 * <p>Prices are the venue's own, in ten-thousandths of a dollar. Fees are millionths of a dollar, and times are
 * microseconds on the venue's clock. Stamp your own messages with {@code access.clockMicros()}. Sizes are hundredths of
 * a contract, and {@code Sizes} converts them. {@code sizeStepHundredths} gives the finest size that your adapter can
 * carry.
 *
 * <p>A child's id has at most 32 characters: capitals, digits and one hyphen. Lists must give it back whole.
 *
 * <p>Each shard needs its own session at the venue. Name it from {@code access.logonName()} and the shard's number, as
 * in {@code CROSSVENUE-0}. Its password, if it has one, is {@code access.address().password()}.
 *
 * <h2>Reports</h2>
 *
 * <p>{@code Found} gives a child's state, its total and any fills. {@code NotFound} answers a query. Anything that
 * proves nothing is {@code Unclear}.
 *
 * <p>The router also treats a report as {@code Unclear} if it has an impossible size or price, or a fee of over $1,000
 * a contract. A size that is no multiple of {@code sizeStepHundredths} is impossible. If that report answered a query
 * or was an entry in a list, the venue is quarantined. The router drops a fill's date unless it is from 1970 to 9999.
 *
 * <h2>The feed</h2>
 *
 * <p>Say {@code caughtUp} with a later time even when nothing has changed. Do so well within the {@code feedSilence} of
 * your {@code pace()}, which is 400 ms by default. If the venue publishes results, say {@code resolved} with each one,
 * and again after every snapshot of its symbol.
 *
 * <h2>Exceptions</h2>
 *
 * <p>An exception from a session's method, or from a task or handler that it gave to its loop or network, ends that
 * session. The router closes the sockets that it lent, raises an alert and opens a new session. Children stay reserved
 * until the venue answers for them. On a thread of your own, catch the exception and say {@code closed}.
 *
 * <h2>What a venue may offer</h2>
 *
 * <p>Start from {@code Guarantees.NONE}, and add what the venue can keep: finalities, its handling of self-trades,
 * lists of orders, reports of busts, and the following.
 *
 * <ul>
 *   <li>If the venue ends orders at a given time, say {@code withExpiry(1)}, or {@code withExpiry(1_000_000)} for whole
 *       seconds. A child's {@code expireMicros} may have passed on arrival. Report such an end as {@code CANCELLED},
 *       with any reason but {@code requested}. If the venue also refuses an immediate order that arrives after its
 *       expiry, add {@code withImmediateExpiry(true)}. Only then does a child that takes carry an expiry.
 *   <li>If an order can be made smaller and keep its place, say {@code withReduce(true)} and write {@code reduce}. Its
 *       size is the new total, including what has filled. Answer with {@code Reduced}, and give each open or filled
 *       child's {@code size} in lists.
 *   <li>If a list gives each child that has ended with its whole filled size, say {@code withListedTotals(true)}. One
 *       page then settles what would take a query for each child, which matters on a venue that cancels on disconnect.
 *       Too small a total would cause an overfill.
 *   <li>If a list selects ended orders by when they were made, say {@code withListsByCreation(true)}. The router asks about each
 *       child that a list lacks, and can then list further back when those are many.
 *   <li>If a list covers the whole account, say {@code withListsOfAllShards(true)} and put the ids of other shards'
 *       children in each page's {@code ofOtherShards}. Otherwise a cluster's start logs on as each shard that it may have forgotten.
 *   <li>If the venue lists the fills since a time, say {@code withListedFills(true)} and write {@code listFills}.
 *       Otherwise a fill whose report is lost waits for a list of all open children, which takes a second for each 800.
 *   <li>If the venue is prefunded, say {@code balance} after the logon and then every second or two. Give a reject for
 *       want of cash the reason {@code NO_FUNDS}.
 *   <li>If the venue can shut out a late order, name the means in {@code fence}, close it once a query shows the child
 *       overdue, and say so in {@code NotFound}. That frees no size, but an operator sees it.
 *   <li>{@code costs()} says what a cancel and a query cost beside an order, and whether reads have a budget of their
 *       own. {@code pace()} says how soon the router may dial again.
 * </ul>
 */
package io.crossvenue.adapter;
