/**
 * Orders, their children, fills and corrections, and the ids of each. The ledger decides when they change. This package
 * may use {@code core.money}, and knows nothing of the desk or the books.
 *
 * <p>Each new leader starts its orders' numbers from the time. So a restored cluster gives out no id that a venue
 * already knows, as long as most of its clocks are right to within the length of the outage.
 */
package io.crossvenue.core.order;
