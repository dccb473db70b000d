/**
 * The simulator, which runs the real routers, venues and traders in one thread on {@code virtual}, draws each seed's
 * faults, and checks what the audit cannot see. A run must follow from its seed alone.
 *
 * <p>A harder market has feeds ahead of reports, offers that cannot be traded, far venues while prices run, a standing
 * book under tight limits or at venues that cancel on disconnect, cancels by hand, fractional venues, or one that
 * speaks Kalshi's protocol. Some seeds replace a machine. After trading, some fail one router just as a replica moves,
 * and some trade on under a retention of a second or two.
 */
package io.crossvenue.lab.sim;
