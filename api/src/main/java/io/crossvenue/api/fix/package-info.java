/**
 * The traders' FIX 4.4 port. It turns each request into calls on the router's front, and keeps a session's checkpoint
 * in the cluster so that any router can continue it. It builds on {@code session}, {@code request} and {@code report},
 * in that order, and does not use the HTTP port.
 */
package io.crossvenue.api.fix;
