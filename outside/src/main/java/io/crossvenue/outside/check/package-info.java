/**
 * Judges each {@code Promise} by comparing the client's record with the venues' records. It may use only
 * {@code outside.record}.
 */
package io.crossvenue.outside.check;
