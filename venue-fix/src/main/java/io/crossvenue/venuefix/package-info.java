/**
 * The {@code fix} adapter, which translates between the router's calls and the simulated venues' FIX dialect and binary
 * feed. It may use {@code adapter} and the wire formats in {@code orders} and {@code feed}, and nothing of the router.
 */
package io.crossvenue.venuefix;
