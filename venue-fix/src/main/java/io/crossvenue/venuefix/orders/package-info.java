/**
 * Both ends of the simulated venues' FIX dialect, which {@code docs/simulated-venues.md} specifies. The venue shares
 * this package with the adapter, so it may depend on no class of the core or of {@code adapter}.
 */
package io.crossvenue.venuefix.orders;
