/**
 * The HTTP and WebSocket port, which also serves the console. {@code Routes} lists every call, and {@code RequestGate}
 * checks each request's key, role and size. It may use {@code api.json}, {@code api.metrics}, {@code api.audit} and the
 * router, and does not use the FIX port.
 */
package io.crossvenue.api.http;
