/**
 * Orders that wait in the market: where their children rest, when those are fetched back, and which orders a change of
 * a book wakes. It keeps the desk's bids from reaching its own offers.
 */
package io.crossvenue.core.lead.resting;
