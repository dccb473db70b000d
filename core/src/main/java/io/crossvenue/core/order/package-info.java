/**
 * Orders, their children, fills and corrections, and the ids of each. The ledger decides when they change. This package
 * may use {@code core.money}, and knows nothing of the desk or the books.
 */
package io.crossvenue.core.order;
