/**
 * Reads each venue's feed once for a whole router, and hands its changes to the shards' threads in order. It speaks to
 * venues only through their adapters, and sends no order.
 */
package io.crossvenue.router.feeds;
