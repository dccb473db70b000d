/**
 * A whole router on a real machine. This is where {@code platform.real}, the router and the HTTP and FIX ports are put
 * together, so it may use all of them.
 */
package io.crossvenue.server.process;
