/**
 * The simulator, which runs the real routers, venues and traders in one thread on {@code virtual}, draws each seed's
 * faults, and checks what the audit cannot see. A run must follow from its seed alone.
 */
package io.crossvenue.lab.sim;
