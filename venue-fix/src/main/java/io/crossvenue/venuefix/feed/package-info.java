/**
 * Both ends of the binary feed that {@code feed.xml} defines. The simulated venue shares this package with the adapter,
 * so it may use neither the core nor {@code adapter}.
 *
 * <p>Each message follows its length, a little-endian int32. A subscriber sends a {@code Subscribe} for each symbol,
 * with a key of its choice. It gets a snapshot and then changes, in {@code Batch} messages numbered from 1. An entry
 * either empties a book and says whether it trades, gives a level's new total, or gives a closed symbol's payout. A
 * total that is not whole has kinds of entry of its own, in hundredths. A symbol's terms come with its snapshot and
 * when they change.
 *
 * <p>A batch's time means that every change up to it has been delivered, and none after. A report's time is never later
 * than that of the batch with its changes. An empty batch goes out every 100 ms. A subscriber is dropped once 4 MiB,
 * plus 1 KiB for each symbol, waits unsent. To recover from a gap, reconnect.
 */
package io.crossvenue.venuefix.feed;
