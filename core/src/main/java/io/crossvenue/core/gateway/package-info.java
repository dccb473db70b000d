/**
 * One leader's dealings with one venue. {@code Gateway} sends each committed child once, cancels it, and asks about it
 * until it is settled, all within the venue's message limits. It speaks through {@code core.venue}, and never touches
 * the ledger.
 */
package io.crossvenue.core.gateway;
