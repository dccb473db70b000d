/**
 * Works out the cluster's time from a majority of the routers' wall clocks, and notices a wrong one. It may use
 * {@code router.call} and the links between routers, and it changes no order.
 *
 * <p>Readings are timed by their round trip, so a slow link does not pass for a slow clock. Commands that share a log
 * entry share the first one's timestamp, for up to 50 ms.
 *
 * <p>If the clocks disagree and no agreed time is known, timestamps and fees go by the slower clock. A new leader takes
 * an {@code ioc} order's age from the faster.
 *
 * <p>The log's clock never goes back. The leader moves it past a submit's {@code enterBy} before refusing it, so no
 * later leader can enter a copy.
 */
package io.crossvenue.router.clock;
