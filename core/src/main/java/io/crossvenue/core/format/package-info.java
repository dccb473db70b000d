/**
 * The binary forms in which orders, children and FIX sessions are stored. Earlier releases' bytes must stay readable,
 * so read {@code StoredCodes} before you change one. It may use only the packages whose types it encodes.
 */
package io.crossvenue.core.format;
