/**
 * Frames, parses and writes FIX messages, for the traders' port and for venues alike. It knows nothing of routing, and
 * reaches sockets and time only through {@code platform}.
 */
package io.crossvenue.fix;
