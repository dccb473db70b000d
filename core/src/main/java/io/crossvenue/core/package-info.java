/**
 * The few types that all of the core shares, such as refusals, invariants and units of time. The core decides, and its
 * callers store and send. None of its packages may use a clock, a thread, a file, a socket or another module.
 */
package io.crossvenue.core;
