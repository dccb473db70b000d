/**
 * The binary forms in which orders, children and FIX sessions are stored. Earlier releases' bytes must stay readable,
 * so read {@code StoredCodes} before you change one. It may use only the packages whose types it encodes.
 *
 * <p>In memory a size counts hundredths of a contract. On disk it counts contracts, as it did before there were
 * fractions, so that an upgrade rewrites nothing.
 */
package io.crossvenue.core.format;
