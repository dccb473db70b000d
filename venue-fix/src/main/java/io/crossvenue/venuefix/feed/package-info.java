/**
 * Both ends of the binary feed that {@code feed.xml} defines. The simulated venue shares this package with the adapter,
 * so it may use neither the core nor {@code adapter}.
 */
package io.crossvenue.venuefix.feed;
